#include "shard/episode_backup.h"

#include <fmt/format.h>

#include "program/key.h"
#include "program/rule_set.h"
#include "program/shard_map.h"
#include "shard/stream_access.h"

namespace firmdb::shard {
namespace {

using protocol::EpisodeColumn;
using protocol::StepColumn;
using state::KeyState;

// The field order of these two structs is part of the backup format.

struct SavedKey {
  /// An encoded state::ActionKey.
  Bytes key;
  bool has_written = false;
  std::optional<Reason> failure_reason;
  Criticality failure_criticality = 0;
  bool is_abandoned = false;
};

/// Its times are site times.
struct SavedEpisode {
  WallTime started_at;
  WallTime last_fired_at;
  WallTime written_at;
  bool is_shadow = false;
  bool has_root_written = false;
  bool is_from_contingency = false;
  std::vector<SavedKey> keys;
};

/// Replicas number their slots differently, so it is valid for one term.
struct ScanCursor {
  state::Term term{};
  std::size_t slot = 0;
};

/// An episode without effect can simply start again.
bool needs_saving(const program::Rule& rule, const state::Episode& episode) {
  if (rule.event != program::RuleEvent::kReading || episode.is_pending()) {
    return false;
  }
  return episode.progress.may_have_written() ||
         (rule.repeat != program::RepeatPolicy::kUntilCommitted && !episode.is_due());
}

/// No result arrives after a restore. An unknown one counts as a write, and a running one, which is
/// later than the snapshot, as a failure.
SavedEpisode save_episode(const state::Episode& episode, const site::StepTracker& steps) {
  const state::EpisodeProgress& progress = episode.progress;
  SavedEpisode saved{steps.to_site_time(episode.started_at),
                     steps.to_site_time(episode.last_fired_at),
                     steps.to_site_time(episode.written_at.value_or(episode.last_fired_at)),
                     episode.kind == state::EpisodeKind::kShadow,
                     progress.root.get_state() >= KeyState::kUnknown,
                     progress.is_from_contingency};
  for (const state::KeyProgress& entry : progress.keys) {
    if (entry.is_omitted) {
      continue;
    }
    const KeyState state = entry.results.get_state();
    const state::Failure failure = entry.results.failure.value_or(state::Failure());
    saved.keys.push_back({entry.key, state >= KeyState::kUnknown,
                          state == KeyState::kFailed || state == KeyState::kRunning
                              ? std::optional(failure.reason)
                              : std::nullopt,
                          failure.criticality, entry.is_abandoned});
  }
  return saved;
}

state::Episode load_episode(const SavedEpisode& saved, program::RuleId rule,
                            const program::Table& table, const site::NodeContext& node) {
  const WallTime now = node.get_steady_time();
  const auto to_past_time = [&](WallTime time) {
    return std::min(time, node.now.wall) + node.steps.get_offset();
  };
  // It precedes every sample that can arrive, whatever the old cluster's clocks were.
  state::Episode episode{
      .rule = rule,
      .started_at = std::min(to_past_time(saved.started_at), now - table.valid_for),
      .last_fired_at = to_past_time(saved.last_fired_at),
      .kind = saved.is_shadow ? state::EpisodeKind::kShadow : state::EpisodeKind::kLive,
      .progress = {.root = {.has_written = saved.has_root_written},
                   .has_written = saved.has_root_written,
                   .is_from_contingency = saved.is_from_contingency},
      .written_at = to_past_time(saved.written_at),
      .restored_at = now};
  state::EpisodeProgress& progress = episode.progress;
  for (const SavedKey& key : saved.keys) {
    state::MemberResults& results = progress.start_key(key.key);
    results.has_written = key.has_written;
    progress.has_written = progress.has_written || key.has_written;
    if (key.failure_reason) {
      results.failure = {.reason = *key.failure_reason, .criticality = key.failure_criticality};
    }
    std::ranges::find(progress.keys, key.key, &state::KeyProgress::key)->is_abandoned =
        key.is_abandoned;
  }
  return episode;
}

/// Returns nullopt if `row` is malformed, or is not for a rule that the catalog has yet to get.
std::optional<state::RestoredEpisodeRecord> make_record(const site::LeaderContext& context,
                                                        const program::Catalog& catalog,
                                                        const Row& row) {
  if (row.size() < EpisodeColumn::kFirstKeyColumn) {
    return std::nullopt;
  }
  const auto* const rule = std::get_if<std::int64_t>(&row[EpisodeColumn::kRule]);
  const auto* const table_name = std::get_if<std::string>(&row[EpisodeColumn::kTable]);
  const auto* const encoded = std::get_if<std::string>(&row[EpisodeColumn::kState]);
  const program::Table* table = table_name != nullptr ? catalog.find_table(*table_name) : nullptr;
  const auto saved = encoded != nullptr ? decode_bytes<SavedEpisode>(*encoded) : std::nullopt;
  const auto key_values = std::span(row).subspan(EpisodeColumn::kFirstKeyColumn);
  if (rule == nullptr || *rule < catalog.source.next_id || !std::in_range<program::RuleId>(*rule) ||
      table == nullptr || table->kind != program::TableKind::kReading || !saved ||
      key_values.size() != table->primary_key.size()) {
    return std::nullopt;
  }
  std::vector<program::Datum> cells(table->columns.size());
  for (std::size_t index = 0; index < key_values.size(); ++index) {
    const program::ColumnIndex column = table->primary_key[index];
    cells[column] = program::to_datum(key_values[index]);
    if (cells[column].kind != program::get_datum_kind(table->columns[column].type)) {
      return std::nullopt;
    }
  }
  return {{encode_key(*table, cells.data()),
           load_episode(*saved, static_cast<program::RuleId>(*rule), *table, context.node)}};
}

/// Returns nullopt unless `row` is a well-formed row of protocol::kStepTable.
std::optional<state::Description> decode_step(const Row& row) {
  const auto* const encoded = row.size() == StepColumn::kCount
                                  ? std::get_if<std::string>(&row[StepColumn::kDescription])
                                  : nullptr;
  auto step = encoded != nullptr ? decode_bytes<state::Description>(*encoded) : std::nullopt;
  return step && step->info.criticality <= kMaxCriticality ? step : std::nullopt;
}

/// The saved cluster's ids mean nothing in this one, so the outcome has a new one.
void cancel_step(site::LeaderContext& context, txn::FiringFactory& firings,
                 state::Description step) {
  const WallTime now = context.node.now.wall;
  state::Verdict verdict{
      Status::kAborted,
      {Reason::kCanceled,
       fmt::format("step {} was pending during the backup, and does not run after the restore; "
                   "the saved cluster may have run it",
                   to_string(step.info.id))},
      {},
      now,
      {.started_at = now}};
  step.info.id = firings.allocate_id(context.get_shard());
  step.info.parent.reset();
  const site::LogWriter::AtomicGroup group(context.log);
  context.log.append_record(
      state::Firing{step.info.id, encode_bytes(step), {.descendant_budget = -1}});
  context.log.append_record(state::FinishRecord{step.info.id, std::move(verdict)});
}

}  // namespace

void scan_episodes(site::LeaderContext& context, ClientLink& link, const Caller& caller,
                   const protocol::Scan& request) {
  constexpr std::size_t kMaxPageSlotCount = 512;
  constexpr std::size_t kMaxPageBytes = std::size_t{64} << 10U;
  protocol::ScanReply reply{request.request_id, request.timestamp};
  std::optional<ScanCursor> cursor = request.start_key.empty()
                                         ? ScanCursor{context.term}
                                         : decode_bytes<ScanCursor>(request.start_key);
  if (!caller.role.is_administrator || !cursor || cursor->term != context.term) {
    reply.error = caller.role.is_administrator
                      ? Error{Reason::kConflict, "the leader changed during the scan of episodes"}
                      : caller.make_denial("take a backup");
    link.send_reply(caller.peer, reply);
    return;
  }
  const site::StepTracker& steps = context.node.steps;
  const WallTime max_started_at = context.log.to_site_time(request.timestamp);
  std::size_t byte_count = 0;
  const auto add_row = [&](const state::RowEpisodes& episodes) {
    const ByteView sensor = state::EpisodeMap::get_key(episodes);
    const program::Table* table = caller.catalog->find_table(program::get_table_id(sensor));
    for (const state::Episode& episode : episodes.episodes) {
      const program::Rule* rule = caller.catalog->rules->find_rule(episode.rule);
      if (table == nullptr || rule == nullptr || rule->table != table->id ||
          !needs_saving(*rule, episode) ||
          steps.to_site_time(episode.started_at) > max_started_at) {
        continue;
      }
      Row row{std::int64_t{context.get_site()}, std::int64_t{rule->id}, table->name,
              encode_bytes(save_episode(episode, steps))};
      std::ranges::move(decode_key(*table, context.get_site(), sensor), std::back_inserter(row));
      byte_count += reply.rows.emplace_back(encode_bytes(row)).size();
    }
  };
  const auto add_step = [&](const state::Firing& firing) {
    if (firing.lineage.is_step() && !firing.lineage.is_shadow()) {
      const Row row{std::int64_t{context.get_site()}, to_string(firing.id), firing.description};
      byte_count += reply.rows.emplace_back(encode_bytes(row)).size();
    }
  };
  std::size_t slot_count = 0;
  do {
    cursor->slot = request.table == protocol::kStepTable
                       ? context.state.firings.visit_unpacked(cursor->slot, add_step)
                       : context.state.episodes.visit_slots(cursor->slot, 1, add_row);
  } while (cursor->slot != 0 && ++slot_count < kMaxPageSlotCount && byte_count < kMaxPageBytes);
  context.node.charge_rows(slot_count, 0);
  reply.next_key = cursor->slot != 0 ? encode_bytes(*cursor) : Bytes();
  reply.site_count = context.node.get_site_count();
  send_confirmed_reply(context.log, link, caller.peer, std::move(reply));
}

void restore_episodes(site::LeaderContext& context, txn::FiringFactory& firings, ClientLink& link,
                      const Caller& caller, const protocol::RestoreEpisodes& request) {
  protocol::Acknowledgement reply{request.request_id};
  std::vector<state::RestoredEpisodeRecord> records;
  std::vector<state::Description> steps;
  if (!caller.role.is_administrator) {
    reply.error = caller.make_denial("restore a backup");
  }
  for (std::size_t index = 0; index < request.rows.size() && !reply.error; ++index) {
    if (auto record = make_record(context, *caller.catalog, request.rows[index])) {
      records.push_back(std::move(*record));
    } else if (auto step = decode_step(request.rows[index])) {
      steps.push_back(std::move(*step));
    } else {
      reply.error = {Reason::kInvalidRequest,
                     "an episode to restore is malformed, or its rule exists already"};
      records.clear();
      steps.clear();
    }
  }
  // Every shard of the site receives the rows.
  const unsigned shard_count = context.node.topology.get_shard_count(context.get_site());
  for (const state::RestoredEpisodeRecord& record : records) {
    const program::Table& table = *caller.catalog->find_table(program::get_table_id(record.key));
    if (program::find_key_shard(table, record.key, shard_count) ==
        get_shard_index(context.get_shard())) {
      context.log.append_record(record);
    }
  }
  if (get_shard_index(context.get_shard()) == 0) {
    for (state::Description& step : steps) {
      cancel_step(context, firings, std::move(step));
    }
  }
  send_confirmed_reply(context.log, link, caller.peer, std::move(reply));
}

}  // namespace firmdb::shard
