#include "shard/table_service.h"

#include "base/assert.h"
#include "participant/read_service.h"
#include "program/key.h"
#include "program/missing_data.h"
#include "program/rule_hold_off.h"
#include "protocol/sensor_rows.h"
#include "shard/episode_backup.h"

namespace firmdb::shard {

TableService::TableService(site::LeaderContext& context, ClientLink& link,
                           const participant::LockTable& locks)
    : context_(context), link_(link), locks_(locks) {
  if (context.state.retention.retained_until > context.node.now.wall) {
    context.log.retain_snapshot(context.state.clock.oldest_readable, protocol::kScanRetention);
  }
}

std::optional<Error> TableService::check_scan(const Caller& caller, const protocol::Scan& request,
                                              const program::Table* table) {
  if (table == nullptr ||
      (table->kind == program::TableKind::kSystem && table->id != program::kHoldOffsTable)) {
    return make_unknown_table_error("table", request.table);
  }
  if (!can_read_table(caller.role, table->id)) {
    return caller.make_denial(fmt::format("read \"{}\"", table->name));
  }
  if ((request.table_id != 0 && request.table_id != table->id) ||
      (!request.start_key.empty() &&
       !request.start_key.starts_with(program::make_table_prefix(table->id)))) {
    return Error{Reason::kConflict,
                 fmt::format("table \"{}\" was replaced during the scan", table->name)};
  }
  return retain_snapshot(request.timestamp);
}

std::optional<Error> TableService::retain_snapshot(Timestamp timestamp) {
  if (!context_.log.observe_client_timestamp(timestamp)) {
    return Error{Reason::kInvalidRequest,
                 "the scan's timestamp is in the future: the clock of a site that the client has "
                 "heard may be ahead"};
  }
  if (!context_.log.retain_snapshot(timestamp, protocol::kScanRetention)) {
    return Error{Reason::kConflict, "the scan's timestamp is no longer readable"};
  }
  if (const WallTime now = context_.node.now.wall;
      retained_until_ < now + protocol::kScanRetention) {
    retained_until_ = now + (2 * protocol::kScanRetention);
    context_.log.append_record(state::RetentionRecord{retained_until_});
    retention_entry_count_ = context_.log.get_appended_entry_count();
  }
  return std::nullopt;
}

Handling TableService::handle_scan(const Caller& caller, protocol::Scan& request) {
  if (request.table_id >= caller.catalog->source.next_id) {
    return Handling::kDeferred;
  }
  if (request.timestamp == Timestamp{}) {
    // retain_snapshot() rejects a `min_timestamp` that this site's clock cannot follow.
    request.timestamp = std::max(context_.log.assign_timestamp(), request.min_timestamp);
  }
  const program::Table* table = caller.catalog->find_table(request.table);
  if (table == nullptr &&
      (request.table == protocol::kEpisodeTable || request.table == protocol::kStepTable)) {
    scan_episodes(context_, link_, caller, request);
    return Handling::kDone;
  }
  const bool returns_stored_rows = table == nullptr && caller.role.is_administrator &&
                                   request.table.starts_with(protocol::kStoredSamplesPrefix);
  if (returns_stored_rows) {
    table = caller.catalog->find_table(request.table.substr(protocol::kStoredSamplesPrefix.size()));
  }
  protocol::ScanReply reply{
      request.request_id, request.timestamp, {}, {}, check_scan(caller, request, table)};
  if (reply.error) {
    link_.send_reply(caller.peer, reply);
    return Handling::kDone;
  }
  FIRMDB_ASSERT(table != nullptr);
  reply.table_id = table->id;
  reply.site_count = context_.node.get_site_count();
  const program::Key prefix = program::make_table_prefix(table->id);
  const program::KeyRange range{std::max(prefix, request.start_key),
                                program::make_prefix_end(prefix)};
  participant::RangeRead read{.store = context_.state.rows,
                              .locks = locks_,
                              .reader = participant::Reader::make_snapshot({}, request.timestamp),
                              .step_offset = context_.node.steps.get_offset(),
                              .forward_offset = context_.log.get_forward_offset(),
                              .stable_since = context_.node.steps.get_stable_since()};
  program::StoredRowBuffer rows;
  read.read_range(range, 0, &rows);
  context_.node.charge_rows(read.cost, 0);
  if (read.failure) {
    reply.error = {Reason::kConflict,
                   "the table was dropped, or the scan's timestamp is no longer readable"};
  } else if (!read.blockers.empty()) {
    return Handling::kDeferred;
  } else {
    for (const program::StoredRow& row : rows.get_rows()) {
      if (returns_stored_rows) {
        reply.rows.emplace_back(row.row);
        continue;
      }
      reply.rows.push_back(table->id == program::kHoldOffsTable
                               ? program::to_current_hold_off(row)
                               : program::to_visible_row(*table, Bytes(row.row)));
    }
    reply.next_key = read.continuation ? read.continuation->next_key : program::Key();
  }
  site::Barrier barrier =
      make_read_barrier(context_.log, read, context_.log.request_confirmation());
  barrier.entry_count = std::max(barrier.entry_count, retention_entry_count_);
  context_.log.run_after(barrier, [this, peer = caller.peer, reply = std::move(reply)] {
    link_.send_reply(peer, reply, 0);
  });
  return Handling::kDone;
}

bool TableService::is_arming_undecided() const {
  bool is_found = false;
  context_.state.home_blocks.visit_all([&](const state::HomeBlock& block) {
    for (std::size_t index = 0; index < block.offsets.size() && !is_found; ++index) {
      const auto slot = static_cast<state::Slot>(index);
      if (!block.ballots.get_value(slot).is_chosen) {
        const auto completion = decode_bytes<state::Completion>(block.decode_slot(slot).completion);
        is_found = completion && !completion->arming_changes.empty();
      }
    }
  });
  return is_found;
}

Handling TableService::handle_describe(const Caller& caller,
                                       const protocol::DescribeSnapshot& request) {
  const Timestamp timestamp =
      request.timestamp == Timestamp{} ? context_.log.assign_timestamp() : request.timestamp;
  protocol::SnapshotReply reply{request.request_id,
                                {.timestamp = timestamp},
                                caller.role.is_administrator ? retain_snapshot(timestamp)
                                                             : caller.make_denial("take a backup")};
  if (reply.error) {
    link_.send_reply(caller.peer, reply);
    return Handling::kDone;
  }
  // Invariant: after the reply, this site proposes nothing at or below a requested timestamp.
  if (std::ranges::any_of(locks_.get_timestamps(),
                          [&](const auto& lock) { return lock.second <= request.timestamp; })) {
    return Handling::kDeferred;
  }
  state::ArmingPage page = context_.state.arming.read_page(request.after_arming_sequence);
  for (program::ArmingChange& change : page.changes) {
    page.checked_changes.push_back({std::move(change)});
  }
  for (const program::CheckedChange& checked : page.checked_changes) {
    if (!context_.state.arming.get_revocations().list.is_unauthorized(checked,
                                                                      caller.catalog.get())) {
      const program::ArmingChange& change = checked.change;
      reply.state.arming_page.push_back(
          {change.rule, change.is_armed, change.changed_at, change.origin_site});
    }
  }
  reply.state.page_end = page.last_sequence;
  reply.state.site_time = context_.node.now.wall;
  reply.state.steady_time = context_.node.get_steady_time();
  context_.log.protect_timestamp(timestamp);
  // By then the state has every block that a participant can have voted on before this request.
  context_.log.run_after(
      context_.log.request_confirming_entry(),
      [this, peer = caller.peer, reply = std::move(reply)]() mutable {
        reply.state.catalog_version = context_.state.catalog.get_version();
        reply.state.site_count = context_.node.get_site_count();
        reply.state.incarnations = context_.state.incarnations.list_site_incarnations();
        for (const auto& site : context_.state.incarnations.by_shard) {
          reply.state.shard_incarnations.emplace_back(site.begin(), site.end());
        }
        reply.state.last_arming_sequence = context_.state.arming.get_last_sequence();
        reply.state.is_arming_undecided = is_arming_undecided();
        link_.send_reply(peer, reply, 0);
      });
  return Handling::kDone;
}

}  // namespace firmdb::shard
