#include "txn/former_rows.h"

#include "program/key.h"
#include "txn/retried_call.h"

namespace firmdb::txn {
namespace {

using program::Write;
using program::WriteKind;

/// Decides which later changes of a root's rows its recheck sees.
class RowRestorer {
 public:
  RowRestorer(const Transaction& recheck, const RetryPlan& plan) : recheck_(recheck), plan_(plan) {}

  /// Whether the present row can change `undo`.
  bool needs_present_row(const Write& undo) {
    const program::Table& table = *recheck_.catalog->find_table(program::get_table_id(undo.key));
    Cell cell{table.id, 0, program::decode_key(table, undo.site, undo.key)};
    for (; undo.kind == WriteKind::kDelete && cell.column < table.columns.size(); ++cell.column) {
      if (is_tested(cell, table.columns[cell.column].type)) {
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
      return is_inserted || is_deleted || is_written_by_family(cell, false);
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
      if (value != committed[cell.column] && is_tested(cell, table.columns[cell.column].type) &&
          !is_written_by_family(cell, value)) {
        has_visible_change = true;
      } else {
        value = former[cell.column];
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

  /// Whether `value` can be from a child that may have written, or from a root that has fired after
  /// a hold-off.
  bool is_written_by_family(const Cell& cell, const Value& value) {
    const auto has_write = [&](const DataFlow& flow) { return flow.may_write(cell, value); };
    if (!sibling_flows_) {
      sibling_flows_ = trace_siblings();
    }
    return std::ranges::any_of(*sibling_flows_, has_write) ||
           (is_resumed(recheck_, *plan_.committed_root) && has_write(get_root_flow()));
  }

  [[nodiscard]] std::vector<DataFlow> trace_siblings() const {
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
    std::vector<DataFlow> flows;
    for (auto& [procedure, argument_lists] : calls) {
      if (argument_lists.size() > kMaxTracedCallCount) {
        argument_lists = {Row()};
      }
      for (const Row& arguments : argument_lists) {
        flows.push_back(trace_child(*recheck_.catalog, procedure, arguments));
      }
    }
    return flows;
  }

  const Transaction& recheck_;
  const RetryPlan& plan_;
  std::optional<DataFlow> root_flow_;
  std::optional<std::vector<DataFlow>> sibling_flows_;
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
  RowRestorer restorer(recheck, plan);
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
