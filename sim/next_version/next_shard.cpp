#include "sim/next_version/next_shard.h"

#include "base/assert.h"
#include "shard/replicated_shard.h"

namespace firmdb::sim {
namespace {

/// Precedes a message of Channel::kReplication or Channel::kSite.
struct NextHeader {
  std::uint8_t channel = 127;
  ClusterVersion sender_version = kNextVersions.max;
};

/// Increments a counter, which lives in the boot table so that snapshots and digests include it.
struct TickRecord {
  std::uint64_t entry_count = 0;
};
using NextRecord = TaggedVariant<Tagged<127, TickRecord>>;
constexpr const char* kCounterId = "next version";

std::int64_t count_ticks(const state::ShardState& state) {
  const state::BootRecord* counter = state.boot.find_record(kCounterId);
  return counter != nullptr ? counter->clock_base.count() : 0;
}

void apply_next_record(state::ShardState& state, ByteReader& reader) {
  if (!NextRecord::has_known_tag(reader.get_remaining())) {
    migration::apply_retired_record(state, reader);
    return;
  }
  skip_next_record(state, reader);
  FIRMDB_ASSERT(state.version.active == kNextVersions.max);
  state.boot.apply_record({kCounterId, Duration(count_ticks(state) + 1)});
}

class NextShard final : public shard::Shard, private Network {
 public:
  NextShard(shard::ShardOptions options, Network& network, replication::LogStore& log_store,
            BackgroundExecutor& background)
      : network_(network),
        header_(encode_bytes(NextHeader())),
        shard_(extend_options(std::move(options)), *this, log_store, background) {}

  void on_message(PeerId peer, ByteView message, Instant now) override {
    if (is_node(peer) && message.starts_with(header_)) {
      ++field_count_;
      message.remove_prefix(header_.size());
    }
    shard_.on_message(peer, message, now);
  }
  void on_connect(PeerId peer, std::string_view identity, Instant now) override {
    shard_.on_connect(peer, identity, now);
  }
  void on_disconnect(PeerId peer, Instant now) override { shard_.on_disconnect(peer, now); }
  MonotonicTime poll(Instant now) override { return shard_.poll(now); }
  void send_heartbeats(Instant now) override { shard_.send_heartbeats(now); }
  void update_topology(Topology topology) override { shard_.update_topology(std::move(topology)); }
  void transfer_leadership(std::optional<ReplicaIndex> target) override {
    shard_.transfer_leadership(target);
  }
  void begin_shutdown() override { shard_.begin_shutdown(); }
  [[nodiscard]] Bytes encode_fence_notice(ShardId shard) override {
    return shard_.encode_fence_notice(shard);
  }
  void handle_fence_notice(ShardId sender, ByteView notice, Instant now) override {
    shard_.handle_fence_notice(sender, notice, now);
  }
  [[nodiscard]] bool is_leader() const override { return shard_.is_leader(); }
  [[nodiscard]] std::string_view get_leadership_loss_cause() const override {
    return shard_.get_leadership_loss_cause();
  }
  [[nodiscard]] protocol::StatusReply get_status() const override {
    protocol::StatusReply status = shard_.get_status();
    append_metrics(status);
    return status;
  }
  [[nodiscard]] std::vector<shard::HeldLock> list_locks() const override {
    return shard_.list_locks();
  }
  [[nodiscard]] std::uint64_t get_work_count() const override { return shard_.get_work_count(); }

 private:
  shard::ShardOptions extend_options(shard::ShardOptions options) {
    options.versions = kNextVersions;
    // The simulator also starts a new cluster with both builds.
    options.new_cluster_version = kNextVersions.min;
    options.extension.encode_records = std::bind_front(&NextShard::encode_records, this);
    if (options.extension.apply_record == nullptr) {
      options.extension.apply_record = apply_next_record;
    }
    if (options.extend_status) {
      options.extend_status = [this, extend = options.extend_status](auto& status) {
        extend(status);
        append_metrics(status);
      };
    }
    return options;
  }

  /// One record for each applied entry. It also shows this class the active version.
  Bytes encode_records(const state::ShardState& state) {
    is_active_ = state.version.active == kNextVersions.max;
    const std::uint64_t entry_count = state.history.end.entry_count;
    if (!is_active_ || std::exchange(ticked_entry_count_, entry_count) == entry_count) {
      return {};
    }
    ++record_count_;
    return encode_bytes(NextRecord(TickRecord{entry_count}));
  }

  void append_metrics(protocol::StatusReply& status) const {
    status.metrics.push_back({"next_version_fields_total", {}, static_cast<double>(field_count_)});
    status.metrics.push_back(
        {"next_version_records_total", {}, static_cast<double>(record_count_)});
  }

  void send_message(PeerId peer, ByteView message, const SendOptions& options) override {
    if (const auto channel = static_cast<Channel>(message.front());
        is_active_ && (channel == Channel::kReplication || channel == Channel::kSite)) {
      message = buffer_.assign(header_).append(message);
    }
    network_.send_message(peer, message, options);
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override {
    return network_.get_round_trip(peer);
  }
  [[nodiscard]] std::optional<SessionVersion> get_session_version(PeerId peer) const override {
    return network_.get_session_version(peer);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId peer) const override {
    return network_.get_backlog_bytes(peer);
  }
  [[nodiscard]] Priority get_min_prompt_priority(PeerId peer, Duration max_delay) const override {
    return network_.get_min_prompt_priority(peer, max_delay);
  }
  [[nodiscard]] std::size_t get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                            std::size_t max_bytes) const override {
    return network_.get_spare_bytes(peer, priority, max_delay, max_bytes);
  }
  [[nodiscard]] double get_cpu_shortage() const override { return network_.get_cpu_shortage(); }

  Network& network_;
  const Bytes header_;
  Bytes buffer_;
  bool is_active_ = false;
  std::uint64_t ticked_entry_count_ = 0;
  /// Those received, and those appended.
  std::uint64_t field_count_ = 0;
  std::uint64_t record_count_ = 0;
  shard::ReplicatedShard shard_;
};

}  // namespace

void skip_next_record(state::ShardState& /*state*/, ByteReader& reader) {
  NextRecord record;
  decode_from(reader, record);
}

std::unique_ptr<shard::Shard> create_next_shard(shard::ShardOptions options, Network& network,
                                                replication::LogStore& log_store,
                                                BackgroundExecutor& background) {
  return std::make_unique<NextShard>(std::move(options), network, log_store, background);
}

}  // namespace firmdb::sim
