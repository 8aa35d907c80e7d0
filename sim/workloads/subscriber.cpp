#include "sim/workloads/subscriber.h"

#include "sim/runtime/value_format.h"

namespace firmdb::sim {
namespace {

template <typename Record>
StreamHandler<Record> make_handler(Cluster& cluster, StreamHistory<Record>& stream) {
  StreamHandler<Record> handler;
  handler.on_record = [&](std::uint64_t sequence, Record&& record) {
    if (const Trace& trace = cluster.get_world().trace; trace.is_printing()) {
      trace.print_event("stream record {} {}", sequence, format_value(record));
    }
    stream.is_broken |= sequence != stream.get_next_sequence();
    stream.entries.push_back(
        {sequence, cluster.get_time(), std::move(record), stream.tracker.last_record});
  };
  handler.on_gap = [&](std::uint64_t first_sequence, std::uint64_t missed_count) {
    stream.is_broken |= first_sequence != stream.get_next_sequence();
    stream.missed_count += missed_count;
  };
  handler.on_live = [&](std::uint64_t next_sequence) {
    stream.origin = stream.origin.value_or(next_sequence);
  };
  handler.on_error = [&](const Error&) { stream.is_broken = true; };
  handler.on_position = [&](const StreamPosition& position) {
    stream.tracker.set_position(position);
  };
  return handler;
}

}  // namespace

void follow_streams(Cluster& cluster, ClientProcess& client, Subscription& subscription) {
  const StreamOptions options{subscription.site, 0};
  client.invoke(&client::ClientCore::follow_outcomes, client.create_stream_id(), options,
                make_handler(cluster, subscription.outcomes));
  client.invoke(&client::ClientCore::follow_changes, client.create_stream_id(), options,
                make_handler(cluster, subscription.changes));
}

void start_lagging_subscriber(Cluster& cluster, WallTime end_time, History& history) {
  ClientProcess& client = cluster.add_client(cluster.draw_site());
  history.lagging_subscriptions.push_back({cluster.draw_site()});
  follow_streams(cluster, client, history.lagging_subscriptions.back());

  Random& random = cluster.get_random();
  const Duration resume_delay = random.draw_duration({}, end_time - cluster.get_time());
  cluster.get_scheduler().schedule_after(random.draw_duration({}, resume_delay),
                                         [&client] { client.get_process().pause(); });
  cluster.get_scheduler().schedule_after(resume_delay, [&client, &random] {
    if (random.draw_boolean(0.5)) {
      client.get_endpoint().reset_sessions();
    }
    client.get_process().resume();
  });
}

}  // namespace firmdb::sim
