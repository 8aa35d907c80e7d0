#include "bench/driver/stream_recorder.h"

#include <fmt/format.h>

#include <future>

#include "bench/record/sheds.h"
#include "bench/schema/rows.h"

namespace firmdb::bench {
namespace {

void record_outcome(SiteContext& context, const Outcome& outcome) {
  const TransactionInfo& info = outcome.info;
  if (info.id.is_from_client()) {
    context.streamed_outcomes.insert(info.id);
    return;
  }
  const bool is_alarm = info.procedure == kAlarmProcedure;
  if (outcome.decision.status == Status::kOutcomeUnknown) {
    if (!is_alarm) {
      context.record.unknown_notices.push_back(context.record_answer(info.id, outcome.decision));
    }
    context.unresolved_ids.insert(info.id);
    return;
  }
  context.unresolved_ids.erase(info.id);
  if (is_alarm) {
    context.record.crossings.push_back({info.parent.value_or(TransactionId{}),
                                        decode_key(context.trace, info.arguments.at(1)),
                                        std::get<std::int64_t>(info.arguments.at(2)),
                                        std::get<std::int64_t>(info.arguments.at(3))});
    return;
  }
  const Timeline& timeline = outcome.decision.timeline;
  FiredRecord fired{.answer = context.record_answer(info.id, outcome.decision),
                    .parent = info.parent.value_or(TransactionId{}),
                    .event_time = info.event_time - context.clock.get_epoch(),
                    .stages = to_stage_times(timeline, info.event_time),
                    .attempt_count = timeline.attempt_count};
  if (info.procedure == kFiringCheckProcedure) {
    fired.subject = decode_sensor(context.trace, info.arguments.at(0));
    context.record.firing_checks.push_back(fired);
    return;
  }
  fired.subject = decode_action(context.trace, info.arguments.at(0));
  context.record.actions.push_back(fired);
  ++(fired.answer.status == Status::kCommitted ? context.progress.committed_action_count
                                               : context.progress.failed_action_count);
}

/// Returns false unless `change` stores another number of a shed.
bool try_record_shed(SiteContext& context, const Change& change) {
  const std::uint32_t key_index = decode_key(context.trace, change.row.at(1)).index;
  const std::int64_t number = std::get<std::int64_t>(change.row.back());
  context.last_sheds.resize(context.trace.workload.keys.per_site);
  const auto [last_number, last_timestamp] =
      std::exchange(context.last_sheds[key_index], {number, change.timestamp});
  if (number == last_number) {
    if (change.timestamp < last_timestamp) {
      context.set_failure("change stream", "a key's changes are not in timestamp order");
    }
    return false;
  }
  std::vector<ShedChanges>& sheds = context.record.shed_changes;
  const auto found = std::find_if(sheds.rbegin(), sheds.rend(), [&](const ShedChanges& shed) {
    return shed.transaction == change.transaction && shed.timestamp == change.timestamp &&
           shed.number == number;
  });
  ShedChanges& shed =
      found != sheds.rend()
          ? *found
          : sheds.emplace_back(ShedChanges{change.transaction, change.timestamp, number});
  ++shed.row_count;
  shed.wrong_row_count += is_shed_key(key_index) && change.timestamp >= last_timestamp ? 0 : 1;
  shed.delivered_at = context.clock.get_time();
  return true;
}

void record_change(SiteContext& context, const Change& change) {
  if (change.transaction.is_from_client()) {
    ++context.streamed_change_counts[change.transaction];
  }
  if (change.table == kKeyTable &&
      !(context.trace.workload.keys.has_sheds && try_record_shed(context, change))) {
    context.record.changes.push_back(
        {change.transaction, change.timestamp,
         decode_key_row(context.trace, change.row, context.clock.get_epoch())});
  }
}

template <typename Record>
struct Stream {
  std::string_view name;
  StreamId (Client::*follow)(const StreamOptions&, StreamHandler<Record>);
  void (*record_entry)(SiteContext&, const Record&);
};

bool has_destroyed_site(const SiteContext& context) {
  return std::ranges::any_of(context.trace.workload.faults, [&](const Fault& fault) {
    return fault.kind == FaultKind::kDestroy && fault.has_site(context.site) &&
           context.clock.get_time() > fault.start;
  });
}

/// The result becomes ready when the stream has started.
template <typename Record>
std::future<void> follow_stream(SiteContext& context, const Stream<Record>& stream,
                                const StreamOptions& options = {}) {
  auto promise = std::make_shared<std::promise<void>>();
  std::future<void> is_live = promise->get_future();
  const auto on_error = [&context, stream](const Error& error) {
    if (error.reason == Reason::kInvalidRequest && has_destroyed_site(context)) {
      // The successor's stream is a new one.
      context.schedule_task(context.clock.get_time(), [&context, stream] {
        follow_stream(context, stream, {.start_sequence = 0});
      });
    } else {
      context.set_failure(stream.name, error.message);
    }
  };
  (context.client.*stream.follow)(
      options, {.on_record =
                    [&context, stream](std::uint64_t, const Record& record) {
                      context.catch_failure(stream.name,
                                            [&] { stream.record_entry(context, record); });
                    },
                .on_gap =
                    [&context](std::uint64_t, std::uint64_t missed_count) {
                      context.record.missed_record_count += missed_count;
                    },
                .on_live =
                    [promise](std::uint64_t) mutable {
                      if (promise) {
                        std::exchange(promise, nullptr)->set_value();
                      }
                    },
                .on_error = on_error});
  return is_live;
}

}  // namespace

void start_recording(SiteContext& outcome_context, SiteContext& change_context) {
  constexpr std::chrono::seconds kTimeout(10);
  const std::array streams{
      follow_stream<Outcome>(outcome_context,
                             {"outcome stream", &Client::follow_outcomes, record_outcome}),
      follow_stream<Change>(change_context,
                            {"change stream", &Client::follow_changes, record_change})};
  for (const std::future<void>& is_live : streams) {
    if (is_live.wait_for(kTimeout) != std::future_status::ready) {
      throw std::runtime_error(fmt::format("the streams of site {} did not start within {} s",
                                           outcome_context.site, kTimeout.count()));
    }
  }
}

}  // namespace firmdb::bench
