#include "shard/event_service.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxBatchEventCount = 256;
/// Above the lag of the logged horizon, so that one entry evicts the events that are due.
constexpr Duration kEvictionDelay = std::chrono::milliseconds(500);

}  // namespace

EventService::EventService(site::LeaderContext& context) : context_(context) {
  const EngineOptions& options = context.node.options;
  const state::EventPolicy& logged = context.state.events.policy;
  const state::EventPolicy policy{
      options.event_log_criticality, options.event_retention_bytes, options.event_retention,
      options.event_log_criticality == logged.min_criticality ? logged.configured_at
                                                              : context.node.now.wall,
      true};
  if (policy != logged) {
    context.log.append_record(policy);
  }
}

void EventService::poll() {
  if (context_.log.get_unapplied_bytes() == 0 &&
      context_.state.events.needs_maintenance(context_.log.get_eviction_time() - kEvictionDelay)) {
    context_.log.request_entry();
  }
}

void append_rule_changes(site::LogWriter& log, std::uint64_t change_id,
                         const state::RuleChangeEvent& origin,
                         std::span<const program::RuleChange> changes,
                         std::function<void()> on_appended, bool is_first) {
  state::RuleChangeBatch batch{change_id, is_first};
  state::RuleChangeEvent event = origin;
  for (std::size_t byte_count = 0; !changes.empty() && byte_count < state::kCatalogChunkBytes &&
                                   batch.events.size() < kMaxBatchEventCount;
       changes = changes.subspan(1)) {
    event.change = changes.front();
    byte_count += batch.events.emplace_back(encode_bytes(event)).size();
  }
  if (!batch.events.empty()) {
    log.append_record(batch);
  }
  if (changes.empty()) {
    on_appended();
    return;
  }
  log.run_after({.entry_count = log.get_appended_entry_count()},
                [&log, change_id, origin, changes, on_appended = std::move(on_appended)] {
                  append_rule_changes(log, change_id, origin, changes, on_appended, false);
                });
}

std::string_view get_event_table_name(state::EventLogKind kind) {
  return kind == state::EventLogKind::kFirings ? "firmdb_events" : "firmdb_rule_changes";
}

void describe_event_logs(const state::EventStore& events, protocol::StatusReply& status) {
  for (const state::EventLogKind kind : state::kEventLogKinds) {
    const state::EventRing& ring = events.get_ring(kind);
    const state::EventTotals& totals = ring.get_totals();
    const protocol::Metric::Label label{"log", std::string(get_event_table_name(kind))};
    const auto add_sample = [&](const char* name, std::vector<protocol::Metric::Label> labels,
                                std::uint64_t value) {
      status.metrics.push_back({name, std::move(labels), static_cast<double>(value)});
    };
    add_sample("firmdb_event_log_events", {label}, ring.get_event_count());
    add_sample("firmdb_event_log_bytes", {label}, ring.get_byte_count());
    add_sample("firmdb_event_log_evictions_total", {label, {"cause", "age"}},
               totals.evicted_by_age_count % state::kEventGenerationStep);
    add_sample("firmdb_event_log_evictions_total", {label, {"cause", "size"}},
               totals.evicted_by_size_count);
    add_sample("firmdb_event_log_evicted_findings_total", {label}, totals.evicted_finding_count);
  }
}

}  // namespace firmdb::shard
