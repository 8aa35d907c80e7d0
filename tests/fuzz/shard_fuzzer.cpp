// Sends a loaded shard arbitrary or corrupted client and site messages, and restores corrupted
// snapshot chunks. It must not crash.
#include <fuzzer/FuzzedDataProvider.h>

#include "sim/model/schema.h"
#include "sim/workloads/sensor_workload.h"
#include "sim/workloads/subscriber.h"
#include "sim/workloads/transaction_workload.h"
#include "state/snapshot.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr SiteId kSiteCount = 3;
constexpr int kMaxStepCount = 64;
constexpr PeerId kFuzzedClient{2 * kFirstClientPeer};

class ShardFuzzer {
 public:
  explicit ShardFuzzer(FuzzedDataProvider& input) : input_(input) {
    cluster_.get_world().send_observer = [this](const Host& sender, ByteView message) {
      if (!sender.node && sender.location == 0) {
        client_messages_.emplace_back(message);
      } else if (static_cast<Channel>(message.front()) == Channel::kSite) {
        site_messages_.emplace_back(message);
      }
    };
    start_workloads();
    target_.get_process().post_event(
        [](Actor& actor, Instant now) { actor.on_connect(kFuzzedClient, "admin", now); });
    deliver_message(kFuzzedClient, encode_bytes(protocol::Envelope<protocol::Request>{}));
  }

  void run_step() {
    switch (input_.ConsumeIntegralInRange(0, 3)) {
      case 0:
        return deliver_message(kFuzzedClient, consume_variant_of(client_messages_));
      case 1: {
        const PeerId sender = to_peer_id({input_.ConsumeIntegralInRange<SiteId>(1, kSiteCount)});
        return deliver_message(sender, consume_variant_of(site_messages_));
      }
      case 2:
        return restore_snapshot(
            consume_variant_of(target_.get_disk().get_image().checkpoint.chunks));
      default:
        return run_for(input_.ConsumeIntegralInRange(1, 100) * 100us);
    }
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }

 private:
  void start_workloads() {
    std::vector<ClientProcess*> clients(kSiteCount);
    for (SiteId site = 0; site < kSiteCount; ++site) {
      clients[site] = &cluster_.add_client(site);
    }
    clients[0]->run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions,
                                                      make_schema_script(kSiteCount));
    TransactionWorkloadOptions options{.mean_interval = 1ms, .max_timeout = 60ms};
    const Database database = make_initial_database(kSiteCount, options.keys_per_site);
    for (ClientProcess* client : clients) {
      client->run_request<TransactionResult>(&ClientCore::execute_sql, client->create_ticket({}),
                                             make_insert_statement(database, client->get_home()),
                                             Row{});
    }
    for (const Operation& operation : list_operations()) {
      options.operations.push_back(&operation);
    }
    const WallTime end_time = cluster_.get_time() + 40ms;
    follow_streams(cluster_, *clients[0], history_.subscriptions.emplace_back());
    sensor_
        .emplace(cluster_, *clients[0], kSensorTable, RowKey{}, SensorWorkloadOptions{5ms},
                 history_.sensors[{}])
        .start(end_time);
    transactions_.emplace(cluster_, clients, options, history_).start(end_time);
    run_for(20ms);
  }

  /// Arbitrary bytes, or one of `samples` with some ranges replaced.
  Bytes consume_variant_of(const std::vector<Bytes>& samples) {
    if (samples.empty() || input_.ConsumeIntegralInRange(0, 7) == 0) {
      return input_.ConsumeRandomLengthString();
    }
    Bytes bytes = samples[input_.ConsumeIntegralInRange<std::size_t>(0, samples.size() - 1)];
    for (int edit_count = input_.ConsumeIntegralInRange(0, 3); edit_count > 0; --edit_count) {
      const auto offset = input_.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
      const auto size = input_.PickValueInArray<std::size_t>({1, 1, 2, 8});
      const std::size_t replaced_size = input_.ConsumeBool() ? size : 1;
      bytes.replace(offset, replaced_size, input_.ConsumeBytesAsString(size));
    }
    return bytes;
  }

  void deliver_message(PeerId sender, const Bytes& message) {
    target_.get_process().post_event(
        [=](Actor& actor, Instant now) { actor.on_message(sender, message, now); });
  }

  static void restore_snapshot(ByteView chunk) {
    state::ShardState state(ShardId{0}, {});
    if (state::restore_chunk(state, chunk)) {
      state::SnapshotWriter writer(state);
      for (ByteWriter output; !writer.write_chunk(output); output.clear()) {
      }
    }
  }

  FuzzedDataProvider& input_;
  History history_;
  std::vector<Bytes> client_messages_;
  std::vector<Bytes> site_messages_;
  Cluster cluster_{{.site_count = kSiteCount,
                    .replica_count = 1,
                    .links = {.base_round_trip = 2ms},
                    .replication = {.checkpoint_log_bytes = 2'000, .checkpoint_size_multiple = 0}}};
  Node& target_ = cluster_.get_node({0, 0});
  std::optional<SensorWorkload> sensor_;
  std::optional<TransactionWorkload> transactions_;
};

}  // namespace
}  // namespace firmdb::sim

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  firmdb::sim::ShardFuzzer fuzzer(input);
  for (int step = 0; step < firmdb::sim::kMaxStepCount && input.remaining_bytes() > 0; ++step) {
    fuzzer.run_step();
  }
  fuzzer.run_for(std::chrono::milliseconds(150));
  return 0;
}
