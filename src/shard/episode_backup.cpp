#include "shard/episode_backup.h"

#include <fmt/format.h>

#include "program/key.h"
#include "program/rule_set.h"
#include "rules/lost_firing.h"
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

/// Its times are site times. In format 4, the difference from `started_at` to
/// state::Episode::get_original_start() follows it, unless that is 0.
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
  /// The slot's episodes of the lower rules were on the previous page.
  program::RuleId first_rule = 0;
};

/// No result arrives after a restore. An unknown one counts as a write, and a running one, which is
/// later than the snapshot, as a failure.
SavedEpisode save_episode(const state::Episode& episode, Duration step_offset) {
  const state::EpisodeProgress& progress = episode.progress;
  SavedEpisode saved{episode.started_at - step_offset,
                     episode.last_fired_at - step_offset,
                     episode.written_at.value_or(episode.last_fired_at) - step_offset,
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

state::Episode load_episode(const SavedEpisode& saved, WallTime original_start,
                            program::RuleId rule, const program::Table& table,
                            const site::NodeContext& node) {
  const WallTime now = node.get_steady_time();
  const auto to_past_time = [&](WallTime time) {
    return std::min(time, node.now.wall) + node.steps.get_offset();
  };
  // The start precedes every sample that can arrive, whatever the old cluster's clocks were.
  const auto shift = std::chrono::ceil<std::chrono::seconds>(
      std::max(original_start - (now - table.valid_for), Duration()));
  state::Episode episode{
      .rule = rule,
      .started_at = original_start - shift,
      .last_fired_at = to_past_time(saved.last_fired_at),
      .kind = saved.is_shadow ? state::EpisodeKind::kShadow : state::EpisodeKind::kLive,
      .progress = {.root = {.has_written = saved.has_root_written},
                   .has_written = saved.has_root_written,
                   .is_from_contingency = saved.is_from_contingency},
      .written_at = to_past_time(saved.written_at),
      .definition_hash = static_cast<std::uint32_t>(shift.count()),
      // A sensor is not silent until a sample would have expired.
      .restored_at = now + table.valid_for};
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

}  // namespace

bool needs_saving(const program::Rule& rule, const state::Episode& episode,
                  ClusterVersion version) {
  const bool is_of_sensor =
      rule.event == program::RuleEvent::kReading ||
      (rule.event == program::RuleEvent::kExpiry && version >= kClusterVersion8);
  if (!is_of_sensor || episode.is_pending()) {
    return false;
  }
  return episode.progress.may_have_written() ||
         (rule.repeat != program::RepeatPolicy::kUntilCommitted && !episode.is_due());
}

Row make_episode_row(const state::ShardState& state, const program::Table& table, ByteView sensor,
                     const state::Episode& episode, Duration step_offset) {
  const SavedEpisode saved = save_episode(episode, step_offset);
  Bytes encoded = encode_bytes(saved);
  if (const Duration lead = episode.get_original_start() - saved.started_at;
      lead != Duration() && state.version.active >= kClusterVersion8) {
    encoded += encode_bytes(lead);
  }
  const SiteId site = get_site(state.shard);
  Row row{std::int64_t{site}, std::int64_t{episode.rule}, table.name, std::move(encoded)};
  std::ranges::move(decode_key(table, site, sensor), std::back_inserter(row));
  return row;
}

Row make_firing_row(SiteId site, const state::Firing& firing, Duration step_offset) {
  return {std::int64_t{site}, to_string(firing.id),
          encode_bytes(rules::rebase_description(firing, step_offset))};
}

std::optional<state::RestoredEpisodeRecord> make_episode_record(const site::LeaderContext& context,
                                                                const program::Catalog& catalog,
                                                                const Row& row) {
  if (row.size() < EpisodeColumn::kFirstKeyColumn) {
    return std::nullopt;
  }
  const auto* const rule = std::get_if<std::int64_t>(&row[EpisodeColumn::kRule]);
  const auto* const table_name = std::get_if<std::string>(&row[EpisodeColumn::kTable]);
  const auto* const encoded = std::get_if<std::string>(&row[EpisodeColumn::kState]);
  const program::Table* table = table_name != nullptr ? catalog.find_table(*table_name) : nullptr;
  ByteReader reader(encoded != nullptr ? ByteView(*encoded) : ByteView());
  SavedEpisode saved;
  Duration start_lead{};
  decode_from(reader, saved);
  if (!reader.is_at_end()) {
    decode_from(reader, start_lead);
  }
  const auto key_values = std::span(row).subspan(EpisodeColumn::kFirstKeyColumn);
  if (rule == nullptr || !std::in_range<program::RuleId>(*rule) || table == nullptr ||
      table->kind != program::TableKind::kReading || reader.has_failed() || !reader.is_at_end() ||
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
           load_episode(saved, saved.started_at + start_lead, static_cast<program::RuleId>(*rule),
                        *table, context.node)}};
}

std::optional<state::Description> decode_step(const Row& row) {
  const auto* const encoded = row.size() == StepColumn::kCount
                                  ? std::get_if<std::string>(&row[StepColumn::kDescription])
                                  : nullptr;
  auto step = encoded != nullptr ? decode_bytes<state::Description>(*encoded) : std::nullopt;
  return step && step->info.criticality <= kMaxCriticality ? step : std::nullopt;
}

void scan_episodes(site::LeaderContext& context, ClientLink& link, const Caller& caller,
                   const protocol::Scan& request) {
  constexpr std::size_t kMaxPageSlotCount = 512;
  constexpr std::size_t kMaxPageBytes = std::size_t{64} << 10U;
  protocol::ScanReply reply{request.request_id, request.timestamp};
  std::optional<ScanCursor> cursor = request.start_key.empty()
                                         ? ScanCursor{context.term}
                                         : decode_bytes<ScanCursor>(request.start_key);
  // state::FirstWrites has what the rows' versions have.
  if (!caller.role.is_administrator || !cursor || cursor->term != context.term ||
      request.timestamp < context.state.rows.get_oldest_readable()) {
    reply.error = caller.role.is_administrator
                      ? Error{Reason::kConflict,
                              "the leader changed during the scan of episodes, or its timestamp is "
                              "no longer readable"}
                      : caller.make_denial("take a backup");
    link.send_reply(caller.peer, reply);
    return;
  }
  const site::StepTracker& steps = context.node.steps;
  const WallTime max_started_at = context.log.to_site_time(request.timestamp);
  std::size_t byte_count = 0;
  // Not 0 if the page ends within a slot.
  program::RuleId next_rule = 0;
  const auto add_row = [&](const state::RowEpisodes& episodes) {
    const ByteView sensor = state::EpisodeMap::get_key(episodes);
    const program::Table* table = caller.catalog->find_table(program::get_table_id(sensor));
    std::vector<const state::Episode*> unsent;
    for (const state::Episode& episode : episodes.episodes) {
      if (episode.rule >= cursor->first_rule) {
        unsent.push_back(&episode);
      }
    }
    std::ranges::sort(unsent, {}, &state::Episode::rule);
    for (const state::Episode* const stored : unsent) {
      if (byte_count >= kMaxPageBytes) {
        next_rule = stored->rule;
        return;
      }
      state::Episode episode = *stored;
      const program::Rule* rule = caller.catalog->rules->find_rule(episode.rule);
      context.state.first_writes.undo_later_writes(sensor, request.timestamp, episode);
      if (table == nullptr || rule == nullptr || rule->table != table->id ||
          !needs_saving(*rule, episode, context.state.version.active) ||
          steps.to_site_time(episode.started_at) > max_started_at) {
        continue;
      }
      const Row row = make_episode_row(context.state, *table, sensor, episode, steps.get_offset());
      byte_count += reply.rows.emplace_back(encode_bytes(row)).size();
    }
  };
  const auto add_step = [&](const state::Firing& firing) {
    if (firing.lineage.is_step() && !firing.lineage.is_shadow()) {
      byte_count += reply.rows
                        .emplace_back(encode_bytes(
                            make_firing_row(context.get_site(), firing, steps.get_offset())))
                        .size();
    }
  };
  std::size_t slot_count = 0;
  do {
    const std::size_t next_slot =
        request.table == protocol::kStepTable
            ? context.state.firings.visit_unpacked(cursor->slot, add_step)
            : context.state.episodes.visit_slots(cursor->slot, 1, add_row);
    *cursor = {context.term, next_rule != 0 ? cursor->slot : next_slot, next_rule};
  } while (cursor->slot != 0 && ++slot_count < kMaxPageSlotCount && byte_count < kMaxPageBytes);
  context.node.charge_rows(slot_count, 0);
  reply.next_key = cursor->slot != 0 || next_rule != 0 ? encode_bytes(*cursor) : Bytes();
  reply.site_count = context.node.get_site_count();
  send_confirmed_reply(context.log, link, caller.peer, std::move(reply));
}

}  // namespace firmdb::shard
