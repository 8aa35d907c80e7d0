#include "shard/system_tables.h"

#include <map>

#include "program/executor.h"
#include "program/key.h"
#include "program/rule_set.h"
#include "program/value_text.h"

namespace firmdb::shard {
namespace {

using program::Table;

Value to_text(std::string_view text) { return text.empty() ? Value() : std::string(text); }

std::string format_row(const Row& row) {
  std::vector<std::string> values;
  std::ranges::transform(row, std::back_inserter(values), program::format_value);
  return fmt::format("({})", fmt::join(values, ", "));
}

std::string format_readings(const Outcome& outcome) {
  std::vector<std::string> texts;
  const auto add_reading = [&](const ReadingUse& reading) {
    texts.push_back(fmt::format("{}{} at {}", reading.table, format_row(reading.key),
                                program::format_value(reading.sampled_at)));
  };
  if (outcome.firing_reading) {
    add_reading(*outcome.firing_reading);
  }
  std::ranges::for_each(outcome.decision.readings, add_reading);
  return fmt::to_string(fmt::join(texts, "; "));
}

class RowGenerator {
 public:
  RowGenerator(const site::LeaderContext& context, const program::Catalog& catalog)
      : context_(context), catalog_(catalog), site_(std::int64_t{context.get_site()}) {}

  void add_rules(const Table& table, const program::KeyRange& range) {
    static constexpr std::array kEventNames{"reading", "expiry", "timer",
                                            "insert",  "update", "delete"};
    for (const program::Rule* rule : list_rules(table, range)) {
      const auto found = context_.node.rule_statistics.find(rule->id);
      const auto statistics =
          found == context_.node.rule_statistics.end() ? site::RuleStatistics() : found->second;
      rows_.push_back(
          {site_, rule->name, catalog_.find_table(rule->table)->name,
           to_text(kEventNames.at(static_cast<std::size_t>(rule->event))), rule->procedure,
           rule->is_enabled, static_cast<std::int64_t>(statistics.firing_count),
           statistics.min_deadline > Duration() ? Value(statistics.min_deadline) : Value(),
           statistics.is_infeasible ? Value(site::describe_min_deadline(statistics.min_deadline))
                                    : Value()});
    }
  }

  void add_locks(const participant::LockTable& locks) {
    for (const auto& [attempt, holder] : locks.get_holders()) {
      for (const auto& lock : holder.locks) {
        add_lock(holder.header, lock.range,
                 lock.mode == site::LockMode::kShared ? "shared" : "exclusive");
      }
    }
    context_.state.intents.get_map().visit_all([&](const state::PreparedAttempt& attempt) {
      for (const state::RowOperation& operation : attempt.work.rows) {
        if (attempt.is_undecided()) {
          add_lock(attempt.vote.header, {program::Key(operation.key)},
                   operation.kind ? "intent" : "guard");
        }
      }
    });
  }

  void add_transactions(const Table& table, const program::KeyRange& range) {
    const state::OutcomeStore& outcomes = context_.state.outcomes;
    if (range.is_point()) {
      const auto id = parse_transaction_id(decode_text_key(table, range.begin));
      if (const std::optional<Outcome> outcome = id ? outcomes.find_outcome(*id) : std::nullopt) {
        add_transaction(*outcome);
      }
      return;
    }
    for (std::uint64_t sequence = outcomes.records.get_end_sequence();
         sequence > outcomes.records.get_first_sequence() && rows_.size() < kMaxSystemRows;
         --sequence) {
      add_transaction(*decode_bytes<Outcome>(outcomes.records.get_record(sequence - 1)));
    }
  }

  [[nodiscard]] const std::vector<Row>& get_rows() const { return rows_; }

 private:
  [[nodiscard]] std::string decode_text_key(const Table& table, ByteView key) const {
    return program::format_value(decode_key(table, context_.get_site(), key).back());
  }

  /// A scan has the oldest rules and those with a warning. A rule may be listed twice.
  [[nodiscard]] std::vector<const program::Rule*> list_rules(const Table& table,
                                                             const program::KeyRange& range) const {
    std::vector<const program::Rule*> rules;
    if (range.is_point()) {
      rules.push_back(catalog_.rules->find_rule(decode_text_key(table, range.begin)));
    } else {
      rules = catalog_.rules->list_rules(0, kMaxSystemRows);
      for (const auto& [id, statistics] : context_.node.rule_statistics) {
        if (statistics.is_infeasible && rules.size() < 2 * kMaxSystemRows) {
          rules.push_back(catalog_.rules->find_rule(id));
        }
      }
    }
    std::erase(rules, nullptr);
    return rules;
  }

  void add_lock(const state::AttemptHeader& header, const program::KeyRange& range,
                std::string_view mode) {
    const Table* table = catalog_.find_table(program::get_table_id(range.begin));
    if (table != nullptr && rows_.size() < kMaxSystemRows) {
      rows_.push_back(
          {site_, std::int64_t{std::ssize(rows_)}, to_string(header.transaction), table->name,
           range.is_point() ? format_row(decode_key(*table, context_.get_site(), range.begin))
                            : "range",
           to_text(mode), std::int64_t{header.criticality}, header.deadline});
    }
  }

  void add_transaction(const Outcome& outcome) {
    const TransactionInfo& info = outcome.info;
    const Decision& decision = outcome.decision;
    const Timeline& timeline = decision.timeline;
    rows_.push_back({site_, to_string(info.id), to_text(to_string(decision.status)),
                     to_text(to_string(decision.error.reason)), to_text(decision.error.message),
                     to_text(info.procedure), format_row(info.arguments), to_text(info.rule),
                     info.parent ? Value(to_string(*info.parent)) : Value(),
                     std::int64_t{info.criticality}, to_text(to_string(info.criticality_source)),
                     info.event_time, info.deadline, to_text(to_string(info.deadline_source)),
                     timeline.control_point != Duration()
                         ? Value(timeline.started_at + timeline.control_point)
                         : Value(),
                     decision.decided_at, std::int64_t{timeline.attempt_count},
                     to_text(format_readings(outcome))});
  }

  const site::LeaderContext& context_;
  const program::Catalog& catalog_;
  Value site_;
  std::vector<Row> rows_;
};

}  // namespace

std::vector<program::StoredRow> read_system_table(const site::LeaderContext& context,
                                                  const program::Catalog& catalog,
                                                  const participant::LockTable& locks,
                                                  const program::KeyRange& range) {
  const program::TableId id = program::get_table_id(range.begin);
  const Table* table = catalog.find_table(id);
  RowGenerator generator(context, catalog);
  if (id == program::kRulesTable) {
    generator.add_rules(*table, range);
  } else if (id == program::kLocksTable) {
    generator.add_locks(locks);
  } else if (id == program::kTransactionsTable) {
    generator.add_transactions(*table, range);
  }
  std::map<program::Key, const Row*> ordered_rows;
  for (const Row& row : generator.get_rows()) {
    ordered_rows.emplace(make_row_key(*table, row), &row);
  }
  std::vector<program::StoredRow> rows;
  for (const auto& [key, row] : ordered_rows) {
    if (range.contains(key)) {
      rows.push_back({encode_bytes(*row)});
    }
  }
  return rows;
}

}  // namespace firmdb::shard
