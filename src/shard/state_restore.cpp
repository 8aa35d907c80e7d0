#include "shard/state_restore.h"

#include <fmt/format.h>

#include "program/key.h"
#include "program/missing_data.h"
#include "program/missing_marker.h"
#include "program/rule_index.h"
#include "program/rule_set.h"
#include "program/shard_map.h"
#include "protocol/sensor_rows.h"
#include "rules/lost_firing.h"
#include "shard/episode_backup.h"
#include "shard/stream_access.h"

namespace firmdb::shard {
namespace {

using protocol::EpisodeColumn;

/// A restored episode of an expiry rule must start after its sensor's sample, and its start is
/// moved back by whole seconds.
constexpr Duration kMinSampleExpiryAge = std::chrono::seconds(2);

bool has_version_8(const site::LeaderContext& context) {
  return context.state.version.active >= kClusterVersion8;
}

/// A released sample has NULL in any column but its key and its time.
bool has_valid_types(const program::Table& table, std::span<const Value> sample) {
  for (std::size_t column = 0; column < sample.size(); ++column) {
    const bool is_optional =
        column != table.time_column && std::ranges::count(table.primary_key, column) == 0;
    if (program::to_datum(sample[column]).kind !=
            program::get_datum_kind(table.columns[column].type) &&
        !(is_optional && std::holds_alternative<Null>(sample[column])) &&
        !program::is_missing_marker(table, column, sample[column])) {
      return false;
    }
  }
  return true;
}

/// Whether `stored` is a result of program::resize_stored_sample().
bool is_valid_sample(const program::Table& table, const Row& stored) {
  const std::size_t column_count = table.columns.size();
  const bool is_missing = program::contains_nan(encode_bytes(stored));
  if (table.kind != program::TableKind::kReading ||
      stored.size() != (is_missing ? 2 : 1) * column_count) {
    return false;
  }
  const std::span last_data = std::span(stored).last(column_count);
  return has_valid_types(table, std::span(stored).first(column_count)) &&
         (std::holds_alternative<Null>(last_data[table.time_column]) ||
          has_valid_types(table, last_data));
}

/// Collects this shard's part of the rows that every shard of a site receives.
class RowDecoder {
 public:
  RowDecoder(site::LeaderContext& context, const program::Catalog& catalog, bool has_rules)
      : context_(context), catalog_(catalog), has_rules_(has_rules) {}

  /// Returns false if `row` is malformed.
  bool try_add_row(const Row& row) {
    if (auto record = make_episode_record(context_, catalog_, row)) {
      const program::RuleId rule = record->episode.rule;
      if (has_rules_ ? catalog_.rules->find_rule(rule) == nullptr
                     : rule < catalog_.source.next_id) {
        return false;
      }
      if (is_own_key(record->key)) {
        episodes_.push_back(std::move(*record));
      }
      return true;
    }
    if (auto description = decode_step(row)) {
      firings_.push_back(std::move(*description));
      return true;
    }
    return try_add_sensor(row);
  }

  /// Appends the records of the sensors and the episodes, and returns the firings.
  std::vector<state::Description> append_records() {
    for (const auto& [table, sensors] : sensors_) {
      context_.log.append_record(
          state::RestoredSensorsRecord{table, std::nullopt, sensors.get_view()});
    }
    for (const state::RestoredEpisodeRecord& record : episodes_) {
      context_.log.append_record(record);
    }
    return std::move(firings_);
  }

 private:
  [[nodiscard]] bool is_own_key(ByteView key) const {
    return program::find_key_shard(*catalog_.find_table(program::get_table_id(key)), key,
                                   context_.node.topology.get_shard_count(context_.get_site())) ==
           get_shard_index(context_.get_shard());
  }

  bool try_add_sensor(const Row& row) {
    const bool is_superseded = row.size() == protocol::kSupersededSampleColumn + 1;
    if ((row.size() != EpisodeColumn::kFirstKeyColumn && !is_superseded) ||
        !std::holds_alternative<Null>(row[EpisodeColumn::kRule]) || !has_version_8(context_)) {
      return false;
    }
    const auto* const name = std::get_if<std::string>(&row[EpisodeColumn::kTable]);
    const auto* const encoded = std::get_if<std::string>(&row[EpisodeColumn::kState]);
    const program::Table* const table = name != nullptr ? catalog_.find_table(*name) : nullptr;
    std::optional<Row> sample = encoded != nullptr ? decode_bytes<Row>(*encoded) : std::nullopt;
    if (table == nullptr || !sample || !is_valid_sample(*table, *sample)) {
      return false;
    }
    std::vector<program::Datum> cells(sample->size());
    program::decode_cells(*encoded, cells);
    const program::Key key = encode_key(*table, cells.data());
    if (!is_own_key(key)) {
      return true;
    }
    // Every sample that can arrive is newer, whatever the source's clocks were.
    const WallTime max_time = context_.node.now.wall - table->valid_for - kMinSampleExpiryAge;
    const WallTime sampled_at = context_.node.steps.to_steady_time(
        std::min(std::get<WallTime>((*sample)[table->time_column]), max_time));
    if (is_superseded && table->rule_index != nullptr &&
        table->rule_index->needs_sample_history()) {
      // Invariant (P4): a sample that may have had a successor is not the OLD row of another one.
      sample = program::make_unknown_sample(*table, *sample);
    } else if (sample->size() > table->columns.size()) {
      // The last data must precede the start of a restored episode of an expiry rule.
      if (auto* const last_data_time =
              std::get_if<WallTime>(&(*sample)[table->columns.size() + table->time_column])) {
        *last_data_time = std::min(*last_data_time, max_time);
      }
    }
    const Bytes stored = encode_bytes(*sample);
    encode_to(sensors_[table->id],
              state::ReleasedSensor{key, state::kRestoredSampleVersion,
                                    table->to_stored_expiry(sampled_at), stored});
    return true;
  }

  site::LeaderContext& context_;
  const program::Catalog& catalog_;
  /// Otherwise the rules of the episodes get their ids afterwards.
  const bool has_rules_;
  absl::btree_map<program::TableId, ByteWriter> sensors_;
  std::vector<state::RestoredEpisodeRecord> episodes_;
  std::vector<state::Description> firings_;
};

}  // namespace

void restore_episodes(site::LeaderContext& context, txn::FiringFactory& firings, ClientLink& link,
                      const Caller& caller, const protocol::RestoreEpisodes& request) {
  protocol::Acknowledgement reply{request.request_id};
  RowDecoder decoder(context, *caller.catalog, false);
  if (!caller.role.is_administrator) {
    reply.error = caller.make_denial("restore a backup");
  } else if (!std::ranges::all_of(request.rows,
                                  [&](const Row& row) { return decoder.try_add_row(row); })) {
    reply.error = {Reason::kInvalidRequest,
                   "an episode or a sensor to restore is malformed, its rule exists already, or "
                   "the cluster version is below 8"};
  } else {
    for (state::Description& step : decoder.append_records()) {
      if (get_shard_index(context.get_shard()) != 0) {
        break;
      }
      // The saved cluster's ids mean nothing in this one, so the outcome has a new one.
      const TransactionId id =
          std::exchange(step.info.id, firings.allocate_id(context.get_shard()));
      step.info.parent.reset();
      rules::cancel_firing(
          context, step, Status::kAborted,
          fmt::format("step {} was pending during the backup, and does not run after "
                      "the restore; the saved cluster may have run it",
                      to_string(id)));
    }
  }
  send_confirmed_reply(context.log, link, caller.peer, std::move(reply));
}

void load_recovered_rows(site::LeaderContext& context, const program::Catalog& catalog,
                         std::span<const Row> rows) {
  RowDecoder decoder(context, catalog, true);
  for (const Row& row : rows) {
    decoder.try_add_row(row);
  }
  for (const state::Description& firing : decoder.append_records()) {
    if (get_home_shard(firing.info.id) == context.get_shard()) {
      rules::cancel_lost_firing(context, firing);
    }
  }
}

void discard_histories(site::LeaderContext& context, const program::Catalog& catalog) {
  for (const auto& table : catalog.tables) {
    if (table->has_history() && has_version_8(context)) {
      context.log.append_record(state::RestoredSensorsRecord{
          table->id, table->to_stored_expiry(context.node.get_steady_time())});
    }
  }
}

void skip_timer_periods(site::LeaderContext& context, const program::Catalog& catalog,
                        WallTime time, bool is_enabled) {
  const program::Key key = program::make_table_prefix(program::kTimerTable);
  program::RuleIndex index;
  for (const program::Rule* rule : catalog.rules->list_rules()) {
    if (rule->event == program::RuleEvent::kTimer && rule->is_enabled == is_enabled) {
      index.add_rule(*rule);
    }
  }
  // Episodes of the other sites' rules would slow every timer event here.
  const std::array cells{program::to_datum(Value(std::int64_t{context.get_site()})),
                         program::to_datum(Value(time))};
  std::vector<const program::Rule*> rules;
  index.find_candidates(program::RuleEvent::kTimer, cells.data(), rules);
  for (const program::Rule* rule : rules) {
    context.log.append_record(state::EpisodeRecord{key, rule->id, time});
  }
}

}  // namespace firmdb::shard
