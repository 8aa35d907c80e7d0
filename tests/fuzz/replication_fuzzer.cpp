// Drives a replica with arbitrary messages, time steps and proposals. It must not crash.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/codec.h"
#include "replication/messages.h"
#include "replication/replica.h"

namespace firmdb::replication {
namespace {

/// A network, an instantly durable store and an empty state machine.
class Environment final : public Network, public LogStore, public StateMachine {
 public:
  void send_message(PeerId, ByteView encoded, const SendOptions&) override {
    const MessageBody body = decode_bytes<Message>(encoded).value().body;
    if (const auto* probe = std::get_if<Probe>(&body)) {
      last_probe = *probe;
    } else if (const auto* request = std::get_if<VoteRequest>(&body)) {
      last_token = request->token;
    } else if (const auto* append = std::get_if<Append>(&body)) {
      last_token = append->token;
    }
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId) const override {
    return Duration(200);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId) const override { return 0; }

  RecoveredLog take_recovered_log() override { return {}; }
  StoreProgress poll_progress() override { return progress_; }
  [[nodiscard]] std::string get_failure() const override { return {}; }
  void write_site_incarnation(SiteIncarnation) override {}
  void write_file_state(FileState) override {}
  void write_accepted_version(ClusterVersion) override {}
  void remove_discarded_data() override {}
  WriteSequence write_term(Term) override { return ++progress_.durable_sequence; }
  WriteSequence append_entry(LogPosition, ByteView) override {
    return ++progress_.durable_sequence;
  }
  WriteSequence append_configuration(LogPosition, ByteView, const Configuration&) override {
    return ++progress_.durable_sequence;
  }
  WriteSequence clear_log() override { return ++progress_.durable_sequence; }
  void flush_writes() override {}
  void compact_log(LogIndex) override {}
  void begin_checkpoint(LogPosition position, const Configuration& configuration) override {
    next_checkpoint_ = {.position = position, .configuration = configuration};
  }
  void write_checkpoint_chunk(ByteView) override { ++next_checkpoint_.chunk_count; }
  void finish_checkpoint() override { progress_.checkpoint = next_checkpoint_; }
  std::optional<ByteView> read_entry(ReplicaIndex, LogPosition) override { return "entry"; }
  std::optional<ByteView> read_checkpoint_chunk(ReplicaIndex, std::uint64_t) override { return ""; }

  void apply_entry(ByteView) override {}
  void on_leadership_gained(Term) override { is_leader = true; }
  void on_leadership_lost() override { is_leader = false; }
  void begin_snapshot() override {}
  bool write_snapshot_chunk(ByteWriter&) override { return true; }
  void cancel_snapshot() override {}
  void begin_restore() override {}
  bool restore_chunk(ByteView) override { return true; }
  void finish_restore() override {}

  Probe last_probe;
  Token last_token = 0;
  bool is_leader = false;

 private:
  StoreProgress progress_;
  CheckpointInfo next_checkpoint_;
};

/// Decodes `bytes` as a message with a term near `term`, supplying zeros for missing fields.
Message decode_leniently(Bytes& bytes, Term term) {
  bytes.append(64, '\0');
  ByteReader reader(bytes);
  const std::uint8_t selector = reader.read_byte();
  Message message{{.term = Term{static_cast<std::uint32_t>(term) + (selector >= 224 ? 1 : 0)},
                   .restart_epoch = selector % 32 == 1 ? 1U : 0U}};
  decode_from(reader, message.body);
  return message;
}

/// Fills in the nonces that a fuzzer cannot guess.
Bytes complete_message(Message message, const Environment& environment) {
  if (auto* reply = std::get_if<ProbeReply>(&message.body)) {
    reply->probe.incarnation = environment.last_probe.incarnation;
  } else if (auto* grant = std::get_if<VoteGrant>(&message.body)) {
    grant->token = environment.last_token;
  } else if (auto* ack = std::get_if<Ack>(&message.body)) {
    ack->token = environment.last_token;
  }
  return encode_bytes(message);
}

void run_script(FuzzedDataProvider& input) {
  Environment environment;
  const ReplicaOptions options{.max_cached_log_bytes = 100, .checkpoint_log_bytes = 100};
  Replica replica({}, make_replica_range(3), options, 1, environment, environment, environment);
  Instant now{};
  // A prefix of these messages leaves the replica recovering, follower, candidate or leader.
  std::vector<MessageBody> prelude{ProbeReply{}, VoteGrant{.is_pre_vote = true}, VoteGrant{},
                                   Ack{0, 1, LogIndex{1}, LogIndex{1}}};
  prelude.resize(input.ConsumeIntegralInRange<std::size_t>(0, prelude.size()));
  for (const MessageBody& body : prelude) {
    for (int count = 0; count < 6; ++count) {
      now.monotonic = replica.poll(now);
      now.wall = WallTime(now.monotonic.time_since_epoch());
    }
    for (const ReplicaIndex peer : {1, 2}) {
      replica.on_message(peer, complete_message({{.term = replica.get_term()}, body}, environment),
                         now);
    }
  }
  while (input.remaining_bytes() > 0) {
    replica.poll(now);
    const auto flags = input.ConsumeIntegral<std::uint8_t>();
    now.monotonic += Duration(200 * (flags >> 3U));
    now.wall += Duration(200 * (flags >> 3U));
    Bytes bytes = input.ConsumeRandomLengthString();
    if ((flags & 2U) == 0) {
      bytes = complete_message(decode_leniently(bytes, replica.get_term()), environment);
    }
    replica.on_message(1 + (flags & 1U), bytes, now);
    if ((flags & 4U) != 0 && environment.is_leader) {
      replica.propose_entry("entry");
      replica.request_confirmation();
    }
    if (flags == 0) {
      replica.set_listed_replicas(make_replica_range(kMaxReplicaCount));
      replica.change_members(
          {{input.ConsumeIntegral<std::uint8_t>()}, {input.ConsumeIntegral<std::uint8_t>()}});
    }
  }
}

}  // namespace
}  // namespace firmdb::replication

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  firmdb::replication::run_script(input);
  return 0;
}
