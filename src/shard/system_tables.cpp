#include "shard/system_tables.h"

#include "program/retry_shape.h"
#include "program/rule_set.h"
#include "shard/cursor_lag.h"
#include "shard/event_tables.h"
#include "shard/failed_action_table.h"

namespace firmdb::shard {
namespace {

using participant::SystemScan;
using program::format_row;
using program::Table;

std::string format_readings(const Outcome& outcome) {
  std::vector<std::string> texts;
  const auto add_reading = [&](const ReadingUse& reading) {
    texts.push_back(fmt::format("{}{} at {}{}", reading.table, format_row(reading.key),
                                program::format_value(reading.sampled_at),
                                reading.is_last_known() ? " (last known)" : ""));
  };
  if (outcome.firing_reading) {
    add_reading(*outcome.firing_reading);
  }
  std::ranges::for_each(outcome.decision.readings, add_reading);
  return fmt::to_string(fmt::join(texts, "; "));
}

Value describe_warning(const TableSource& source, const program::Rule& rule) {
  std::vector<std::string> warnings;
  if (const site::NodeContext& node = source.context.node;
      node.infeasible_rules.contains(rule.id)) {
    warnings.push_back(site::describe_min_deadline(node.rule_statistics.at(rule.id).min_deadline));
  }
  if (const std::string_view defect = find_retry_defect(*source.catalog, rule); !defect.empty()) {
    warnings.emplace_back(defect);
  }
  if (const std::string_view warning = find_probe_warning(*source.catalog, rule);
      !warning.empty()) {
    warnings.emplace_back(warning);
  }
  return to_text(fmt::to_string(fmt::join(warnings, "; ")));
}

Row make_rule_row(const TableSource& source, const program::Rule& rule) {
  static constexpr std::array kEventNames{"reading", "expiry", "timer",
                                          "insert",  "update", "delete"};
  const auto& all_statistics = source.context.node.rule_statistics;
  const auto found = all_statistics.find(rule.id);
  const auto statistics = found == all_statistics.end() ? site::RuleStatistics() : found->second;
  return {source.get_site(),
          rule.name,
          source.catalog->find_table(rule.table)->name,
          to_text(kEventNames.at(static_cast<std::size_t>(rule.event))),
          rule.procedure,
          rule.is_enabled,
          static_cast<std::int64_t>(statistics.firing_count),
          statistics.min_deadline > Duration() ? Value(statistics.min_deadline) : Value(),
          describe_warning(source, rule),
          !source.context.state.arming.get_disarmed_rules().contains(rule.id)};
}

SystemScan::Generator make_rule_generator(const TableSource& source,
                                          const program::KeyRange& range) {
  constexpr std::size_t kRulesPerCall = 16;
  const auto add_rule = [source](SystemScan& scan, const program::Rule& rule) {
    scan.add_row(source.make_key(rule.name), [&] { return make_rule_row(source, rule); });
  };
  const program::RuleSet& rules = *source.catalog->rules;
  if (range.is_point()) {
    const program::Rule* rule = rules.find_rule(source.decode_text_key(range.begin));
    return [add_rule, rule](SystemScan& scan) {
      if (rule != nullptr) {
        add_rule(scan, *rule);
      }
      return false;
    };
  }
  return [add_rule, &rules, next_id = program::RuleId{0}](SystemScan& scan) mutable {
    const std::vector<const program::Rule*> batch = rules.list_rules(next_id, kRulesPerCall);
    for (const program::Rule* rule : batch) {
      add_rule(scan, *rule);
      next_id = rule->id + 1;
    }
    return !batch.empty();
  };
}

SystemScan::Generator make_warning_generator(const TableSource& source) {
  return [source, next_id = program::RuleId{0}](SystemScan& scan) mutable {
    constexpr program::RuleId kNoRule = std::numeric_limits<program::RuleId>::max();
    const auto& infeasible = source.context.node.infeasible_rules;
    const auto& warned = source.catalog->warned_rules;
    const auto first = infeasible.lower_bound(next_id);
    const auto second = std::ranges::lower_bound(warned, next_id);
    const program::RuleId id = std::min(first != infeasible.end() ? *first : kNoRule,
                                        second != warned.end() ? *second : kNoRule);
    if (id == kNoRule) {
      return false;
    }
    next_id = id + 1;
    if (const program::Rule* rule = source.catalog->rules->find_rule(id)) {
      scan.add_row(source.make_key(rule->name), [&] {
        return Row{source.get_site(), rule->name, describe_warning(source, *rule)};
      });
    }
    return true;
  };
}

SystemScan::Generator make_arming_generator(const TableSource& source) {
  return [source, next_slot = std::size_t{0}](SystemScan& scan) mutable {
    next_slot = source.context.state.arming.get_map().visit_slots(
        next_slot, 1, [&](const state::StoredArming& stored) {
          const program::ArmingChange& change = stored.change;
          // The rule may have been dropped, or be newer than this site's catalog.
          if (source.catalog->rules->find_rule(change.rule) != nullptr) {
            scan.add_row(source.make_key(change.rule_name), [&] {
              return Row{source.get_site(), change.rule_name,  change.is_armed,
                         change.role,       change.changed_at, std::int64_t{change.origin_site}};
            });
          }
        });
    return next_slot > 0;
  };
}

/// Each call adds one lock, or the intents of one block. Locks come first, because an attempt
/// that replaces them by intents during the scan must not be missed.
class LockGenerator {
 public:
  LockGenerator(TableSource source, const participant::LockTable& locks,
                participant::IntentIndex& intents)
      : source_(std::move(source)), locks_(locks), intents_(intents) {}

  bool operator()(SystemScan& scan) {
    if (next_intent_slot_ == 0 && add_next_lock(scan)) {
      return true;
    }
    next_intent_slot_ = intents_.get_blocks().visit_slots(
        next_intent_slot_, 1, [&](const participant::IntentIndex::Block& block) {
          participant::IntentIndex::visit_undecided(
              block, [&](const auto& attempt) { add_intents(scan, attempt); });
        });
    return next_intent_slot_ > 0;
  }

 private:
  /// Returns false after the last lock.
  bool add_next_lock(SystemScan& scan) {
    const auto& holders = locks_.get_holders();
    for (auto entry = holders.lower_bound(holder_id_); entry != holders.end(); ++entry) {
      const auto& [id, holder] = *entry;
      if (std::exchange(holder_id_, id) != id) {
        holder_lock_count_ = 0;
      }
      if (holder_lock_count_ < holder.locks.size()) {
        const auto& lock = holder.locks[holder_lock_count_++];
        add_lock(scan, holder.header, lock.range,
                 lock.mode == site::LockMode::kShared ? "shared" : "exclusive");
        return true;
      }
    }
    return false;
  }

  void add_intents(SystemScan& scan, const participant::PreparedAttempt& attempt) {
    for (const participant::Intent& intent : attempt.intents) {
      add_lock(scan, attempt.header, {program::Key(intent.operation.key)},
               intent.operation.kind ? "intent" : "guard");
    }
  }

  void add_lock(SystemScan& scan, const state::AttemptHeader& header,
                const program::KeyRange& range, std::string_view mode) {
    const std::int64_t lock_index = source_.to_site_number(next_lock_index_++);
    scan.add_row(source_.make_key(lock_index), [&] {
      // The table may have been dropped, or be newer than this site's catalog.
      const Table* table = source_.catalog->find_table(program::get_table_id(range.begin));
      Value row_key;
      if (table != nullptr) {
        row_key = range.is_point()
                      ? format_row(decode_key(*table, source_.context.get_site(), range.begin))
                      : "range";
      }
      return Row{source_.get_site(),
                 lock_index,
                 to_string(header.transaction),
                 table != nullptr ? Value(table->name) : Value(),
                 row_key,
                 to_text(mode),
                 std::int64_t{header.criticality},
                 header.deadline};
    });
  }

  TableSource source_;
  const participant::LockTable& locks_;
  participant::IntentIndex& intents_;
  /// The latest holder, and how many of its locks have been added.
  state::AttemptId holder_id_;
  std::size_t holder_lock_count_ = 0;
  std::size_t next_intent_slot_ = 0;
  std::uint64_t next_lock_index_ = 0;
};

Row make_transaction_row(const TableSource& source, const Outcome& outcome) {
  Row row = make_outcome_columns(outcome);
  row.insert(row.begin(), source.get_site());
  row.push_back(to_text(format_readings(outcome)));
  row.push_back(format_skipped_sites(outcome));
  return row;
}

/// The columns after `message` are NULL.
Row make_status_row(const TableSource& source, TransactionId id, const Decision& decision) {
  Row row{source.get_site(), to_string(id), to_text(to_string(decision.status)),
          to_text(to_string(decision.error.reason)), to_text(decision.error.message)};
  row.resize(source.table.columns.size());
  return row;
}

SystemScan::Generator make_transaction_generator(const TableSource& source, OutcomeService& service,
                                                 const program::KeyRange& range) {
  const state::OutcomeStore& outcomes = source.context.state.outcomes;
  if (range.is_point()) {
    const auto id = parse_transaction_id(source.decode_text_key(range.begin));
    return [source, &outcomes, &service, id](SystemScan& scan) {
      if (!id || get_home_shard(*id) != source.context.get_shard()) {
        return false;
      }
      scan.add_row(source.make_key(to_string(*id)), [&] {
        if (const std::optional<Outcome> outcome = outcomes.find_outcome(*id)) {
          return make_transaction_row(source, *outcome);
        }
        scan.await_log();
        return make_status_row(source, *id, service.predict_missing_outcome(*id));
      });
      return false;
    };
  }
  // Sharing the blocks keeps those that the site evicts during the scan.
  return [source, blocks = outcomes.records.share_blocks(),
          index = std::size_t{0}](SystemScan& scan) mutable {
    if (blocks.empty()) {
      return false;
    }
    const ByteView record = blocks.front()->get_record(index);
    // The notice of an unconfirmed handoff is never replaced here, because its home has the
    // outcome.
    if (const TransactionId id = state::peek_outcome_id(record);
        get_home_shard(id) == source.context.get_shard()) {
      scan.add_row(source.make_key(to_string(id)),
                   [&] { return make_transaction_row(source, *decode_bytes<Outcome>(record)); });
    }
    if (++index == blocks.front()->end_offsets.size()) {
      blocks.pop_front();
      index = 0;
    }
    return true;
  };
}

}  // namespace

Row make_outcome_columns(const Outcome& outcome) {
  const TransactionInfo& info = outcome.info;
  const Decision& decision = outcome.decision;
  const Timeline& timeline = decision.timeline;
  return {to_string(info.id),
          to_text(to_string(decision.status)),
          to_text(to_string(decision.error.reason)),
          to_text(decision.error.message),
          to_text(info.procedure),
          format_row(info.arguments),
          to_text(info.rule),
          info.parent ? Value(to_string(*info.parent)) : Value(),
          std::int64_t{info.criticality},
          to_text(to_string(info.criticality_source)),
          info.event_time,
          info.deadline,
          to_text(to_string(info.deadline_source)),
          timeline.control_point != Duration() ? Value(timeline.started_at + timeline.control_point)
                                               : Value(),
          decision.decided_at,
          std::int64_t{timeline.attempt_count}};
}

SystemScan::Generator make_system_generator(const site::LeaderContext& context,
                                            std::shared_ptr<const program::Catalog> catalog,
                                            const participant::LockTable& locks,
                                            participant::IntentIndex& intents,
                                            OutcomeService& outcomes,
                                            const program::KeyRange& range) {
  if (const Table* table = catalog->find_table(program::get_table_id(range.begin))) {
    const TableSource source{context, std::move(catalog), *table};
    switch (table->id) {
      case program::kRulesTable:
        return make_rule_generator(source, range);
      case program::kRuleWarningsTable:
        return make_warning_generator(source);
      case program::kRuleArmingTable:
        return make_arming_generator(source);
      case program::kLocksTable:
        return LockGenerator(source, locks, intents);
      case program::kTransactionsTable:
        return make_transaction_generator(source, outcomes, range);
      case program::kEventsTable:
        return make_event_generator(source, state::EventLogKind::kFirings, range);
      case program::kRuleChangesTable:
        return make_event_generator(source, state::EventLogKind::kRuleChanges, range);
      case program::kEventLogsTable:
        return make_event_log_generator(source);
      case program::kCursorsTable:
        return make_cursor_generator(source);
      case program::kFailedActionsTable:
        return make_failed_action_generator(source);
      default:
        break;
    }
  }
  // firmdb_timer only names an event.
  return [](SystemScan&) { return false; };
}

}  // namespace firmdb::shard
