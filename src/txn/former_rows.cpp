#include "txn/former_rows.h"

#include <cmath>

#include "program/key.h"
#include "txn/retried_call.h"

namespace firmdb::txn {
namespace {

using program::Write;
using program::WriteKind;

/// Covers the difference between the clocks of two sites, or of a site and a publisher.
constexpr Duration kClockMargin = std::chrono::milliseconds(100);

/// The code of transactions that may have written.
struct Writer {
  DataFlow flow;
  /// For each one: its site and arguments, or nothing if `flow` has them as constants.
  std::vector<Row> calls{1};
};

/// The values of a cell if all clocks have shown the earliest and the latest possible time.
using ValueRange = std::pair<Value, Value>;

bool is_in_range(const ValueRange& range, const Value& value) {
  // The rounding of a sum of doubles depends on the order of the commits.
  constexpr double kTolerance = 1e-9;
  const auto* sum = std::get_if<double>(&range.first);
  if (const auto* number = std::get_if<double>(&value); sum != nullptr && number != nullptr) {
    return std::abs(*sum - *number) <=
           kTolerance * std::max(1.0, std::min(std::abs(*sum), std::abs(*number)));
  }
  const auto* first = std::get_if<WallTime>(&range.first);
  const auto* last = std::get_if<WallTime>(&range.second);
  const auto* time = std::get_if<WallTime>(&value);
  return first != nullptr && last != nullptr && time != nullptr ? *first <= *time && *time <= *last
                                                                : range.first == value;
}

/// Collects the values that a cell can have after any subset of a sequence of writes.
class ReachableValues {
 public:
  ReachableValues(const Value& initial, ValueRange clock)
      : clock_(std::move(clock)), final_range_(initial, initial) {
    add_range({initial, initial});
  }

  [[nodiscard]] bool has_value(const Value& value) const {
    return is_in_range(final_range_, value) || std::ranges::any_of(ranges_, [&](const auto& entry) {
             return is_in_range(entry.second, value);
           });
  }

  /// `call` is one of Writer::calls.
  void apply_write(const DataFlow& flow, const DataFlow::Write& write, const Row& call) {
    Bindings bindings;
    for (std::size_t index = 0; call.size() == flow.parameters.size() && index < call.size();
         ++index) {
      bindings[flow.parameters[index].node] = call[index];
    }
    const auto evaluate = [&](const Value& former, const Value& time) {
      for (const auto& [node, cell] : flow.read_cells) {
        if (cell.overlaps(write.cell)) {
          bindings[node] = former;
        }
      }
      for (const NodeId node : flow.time_nodes) {
        bindings[node] = time;
      }
      return flow.graph.evaluate_node(write.flow.node, bindings);
    };
    const auto evaluate_range = [&](const ValueRange& range) {
      const std::optional<Value> first = evaluate(range.first, clock_.first);
      const std::optional<Value> last = evaluate(range.second, clock_.second);
      return first && last ? std::optional(ValueRange(*first, *last)) : std::nullopt;
    };
    for (std::size_t pass = 0; pass < write.repeat_count && final_step_count_ < kMaxStepCount;
         ++pass) {
      ++final_step_count_;
      final_range_ = evaluate_range(final_range_).value_or(final_range_);
    }
    for (std::size_t pass = 0; pass < write.repeat_count && step_count_ < kMaxStepCount; ++pass) {
      step_count_ += ranges_.size();
      for (const auto& [encoding, range] : std::vector(ranges_.begin(), ranges_.end())) {
        if (const std::optional<ValueRange> written = evaluate_range(range)) {
          add_range(*written);
        }
      }
    }
  }

 private:
  static constexpr std::size_t kMaxStepCount = 10'000;

  void add_range(const ValueRange& range) {
    ranges_.emplace(encode_bytes(Row{range.first, range.second}), range);
  }

  ValueRange clock_;
  /// By encoding.
  std::map<Bytes, ValueRange> ranges_;
  std::size_t step_count_ = 0;
  /// After all writes. That is the usual value, and the search of the subsets reaches it last.
  ValueRange final_range_;
  std::size_t final_step_count_ = 0;
};

/// Returns `present` less the difference from `former` to `committed`, or unchanged unless all are
/// integers and nothing overflows.
Value subtract_addition(const Value& present, const Value& former, const Value& committed) {
  const auto* value = std::get_if<std::int64_t>(&present);
  const auto* before = std::get_if<std::int64_t>(&former);
  const auto* after = std::get_if<std::int64_t>(&committed);
  std::int64_t result = 0;
  return value == nullptr || before == nullptr || after == nullptr ||
                 __builtin_sub_overflow(*after, *before, &result) ||
                 __builtin_sub_overflow(*value, result, &result)
             ? present
             : Value(result);
}

/// Decides which later changes of a root's rows its recheck sees.
class RowRestorer {
 public:
  RowRestorer(const Transaction& recheck, const RetryPlan& plan, WallTime now)
      : recheck_(recheck), plan_(plan), now_(now) {}

  /// Whether the present row can change `undo`.
  bool needs_present_row(const Write& undo) {
    const program::Table& table = *recheck_.catalog->find_table(program::get_table_id(undo.key));
    Cell cell{table.id, 0, program::decode_key(table, undo.site, undo.key)};
    for (; undo.kind == WriteKind::kDelete && cell.column < table.columns.size(); ++cell.column) {
      if (is_tested(cell, table.columns[cell.column].type) || is_counter(cell)) {
        return true;
      }
    }
    return undo.kind == WriteKind::kPut;
  }

  /// Adapts `undo` to the `present` row, which is nullptr if it is missing. Returns false if the
  /// recheck sees the present row instead.
  bool adapt_undo(Write& undo, const Write& write, const program::StoredRow* present) {
    const program::Table& table = *recheck_.catalog->find_table(program::get_table_id(undo.key));
    Cell cell{table.id, Cell::kRowColumn, program::decode_key(table, undo.site, undo.key)};
    const bool is_inserted = undo.kind == WriteKind::kDelete;
    const bool is_deleted = write.kind == WriteKind::kDelete;
    if (present == nullptr) {
      return is_inserted || is_deleted || is_written_by_family(cell, true, false);
    }
    const Row former = is_inserted ? Row(table.columns.size()) : decode_row(table, undo.row);
    const Row committed = is_deleted ? former : apply_write(table, former, write);
    Row row = decode_row(table, present->row);
    bool has_visible_change = false;
    for (cell.column = 0; cell.column < row.size(); ++cell.column) {
      Value& value = row[cell.column];
      if (!is_inserted && !is_deleted && committed[cell.column] == former[cell.column]) {
        continue;
      }
      const bool is_counted = value != committed[cell.column] && is_counter(cell);
      if (value == committed[cell.column] ||
          !(is_counted || is_tested(cell, table.columns[cell.column].type)) ||
          is_written_by_family(cell, committed[cell.column], value)) {
        value = former[cell.column];
        continue;
      }
      has_visible_change = true;
      if (is_counted && value != former[cell.column]) {
        value = subtract_addition(value, former[cell.column], committed[cell.column]);
      }
    }
    if (!is_inserted) {
      undo.row = encode_bytes(row);
    }
    return !is_inserted || !has_visible_change;
  }

 private:
  const DataFlow& get_root_flow() {
    if (!root_flow_) {
      root_flow_ = trace_episode_root(recheck_, plan_.committed_root->is_contingency, {});
    }
    return *root_flow_;
  }

  /// Whether the root reads `cell`, and has not taken a number from it.
  bool is_tested(const Cell& cell, Type type) {
    const DataFlow& root = get_root_flow();
    const Sources sources = root.find_sources(cell);
    const auto is_added = [&](const DataFlow::Write& write) {
      return intersects(write.flow.addends, sources);
    };
    const auto is_passed = [&](const auto& child) {
      return std::ranges::any_of(child.second.arguments,
                                 [&](const Flow& flow) { return intersects(flow.data, sources); });
    };
    const bool is_taken =
        program::is_number_type(type) && (std::ranges::any_of(root.writes, is_added) ||
                                          std::ranges::any_of(root.children, is_passed));
    return root.is_incomplete || (sources.any() && !is_taken);
  }

  /// Whether the root adds a constant to the integer `cell`, which can decide whether it acts, but
  /// not which calls it makes.
  bool is_counter(const Cell& cell) {
    const DataFlow& root = get_root_flow();
    const Type type = recheck_.catalog->find_table(cell.table)->columns[cell.column].type;
    if (root.is_incomplete || !program::is_number_type(type) ||
        program::get_datum_kind(type) != program::DatumKind::kInteger) {
      return false;
    }
    const Sources sources = root.find_sources(cell);
    DataFlow::Child all_calls{.branches = root.children.empty() ? Sources() : ~Sources()};
    for (const auto& [name, calls] : root.children) {
      all_calls.branches &= calls.branches;
    }
    const auto is_dependent = [&](const Flow& flow) {
      return intersects(root.resolve_branches(flow, all_calls).get_sources(), sources);
    };
    bool has_addition = false;
    for (const DataFlow::Write& write : root.writes) {
      if (write.is_addition && write.cell.overlaps(cell) &&
          root.graph.split_offset(write.flow.node).first == write.cell.node) {
        has_addition = true;
      } else if (write.cell.table == cell.table ? intersects(write.flow.data, sources)
                                                : is_dependent(write.flow)) {
        return false;
      }
    }
    return has_addition && std::ranges::none_of(root.children, [&](const auto& child) {
             return std::ranges::any_of(child.second.arguments, is_dependent);
           });
  }

  /// Whether the known writes of the children that may have written, and of a root that has fired
  /// after a hold-off, can have changed `committed` to `value`.
  bool is_written_by_family(const Cell& cell, const Value& committed, const Value& value) {
    if (!writers_) {
      writers_ = trace_siblings();
      if (is_resumed(recheck_, *plan_.committed_root)) {
        writers_->push_back({get_root_flow()});
      }
    }
    ReachableValues values(
        committed, {plan_.committed_root->episode_started_at - kClockMargin, now_ + kClockMargin});
    const auto* text = std::get_if<std::string>(&value);
    // An addition may follow any assignment.
    for (const bool is_addition : {false, true}) {
      for (const auto& [flow, calls] : *writers_) {
        for (const DataFlow::Write& write : flow.writes) {
          if (write.is_addition != is_addition || !write.cell.overlaps(cell)) {
            continue;
          }
          if (write.flow.constant == value ||
              (text != nullptr && parse_transaction_id(*text) &&
               flow.graph.split_offset(write.flow.node).first == flow.transaction_id_node)) {
            return true;
          }
          for (const Row& call : calls) {
            values.apply_write(flow, write, call);
          }
        }
      }
    }
    return values.has_value(value);
  }

  [[nodiscard]] std::vector<Writer> trace_siblings() const {
    constexpr std::size_t kMaxTracedCallCount = 16;
    const state::EpisodeLink& link = *recheck_.episode;
    std::map<std::string, std::vector<Row>> calls;
    for (std::int32_t position = 0; position < std::ssize(plan_.children); ++position) {
      const ChildSignature& child = plan_.children[position];
      if (!child.call || child.action_hash == 0 || needs_retry(link, position)) {
        continue;
      }
      for (const auto& call : {std::optional(child.call->invocation), child.call->contingency}) {
        if (call) {
          calls[call->procedure].push_back(list_arguments(child.call->site, *call));
        }
      }
    }
    std::vector<Writer> writers;
    for (const auto& [procedure, argument_lists] : calls) {
      if (argument_lists.size() > kMaxTracedCallCount) {
        writers.push_back({trace_child(*recheck_.catalog, procedure), argument_lists});
        continue;
      }
      for (const Row& arguments : argument_lists) {
        writers.push_back({trace_child(*recheck_.catalog, procedure, arguments)});
      }
    }
    return writers;
  }

  const Transaction& recheck_;
  const RetryPlan& plan_;
  WallTime now_;
  std::optional<DataFlow> root_flow_;
  std::optional<std::vector<Writer>> writers_;
};

}  // namespace

bool restore_former_rows(site::LeaderContext& context, Transaction& recheck) {
  std::optional<CommittedRoot> root = find_committed_root(recheck);
  if (!root || !root->undo_writes) {
    return true;
  }
  Run& run = *recheck.attempt.run;
  AttemptReadSource source(context, run.reads, recheck.info.id, run.snapshot, false);
  const WriteMap writes = index_writes(root->writes);
  const RetryPlan plan = decode_retry_plan(recheck.episode->extension.retry);
  RowRestorer restorer(recheck, plan, context.node.now.wall);
  bool has_all_rows = true;
  run.former_rows.clear();
  for (Write& undo : *root->undo_writes) {
    if (!restorer.needs_present_row(undo)) {
      run.former_rows.push_back(std::move(undo));
      continue;
    }
    const std::vector<program::StoredRow>* rows = source.read_rows({undo.site, {undo.key, {}}});
    has_all_rows = has_all_rows && rows != nullptr;
    if (has_all_rows &&
        restorer.adapt_undo(undo, *writes.at(std::pair(undo.site, ByteView(undo.key))),
                            rows->empty() ? nullptr : &rows->front())) {
      run.former_rows.push_back(std::move(undo));
    }
  }
  run.effects.writes = run.former_rows;
  return has_all_rows;
}

}  // namespace firmdb::txn
