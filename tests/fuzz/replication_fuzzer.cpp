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
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId) const override { return {}; }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId) const override { return 0; }

  RecoveredLog take_recovered_log() override { return {}; }
  StoreProgress poll_progress() override { return progress_; }
  [[nodiscard]] std::string get_failure() const override { return {}; }
  WriteSequence write_term(Term) override { return ++progress_.durable_sequence; }
  WriteSequence append_entry(LogPosition, ByteView) override {
    return ++progress_.durable_sequence;
  }
  WriteSequence clear_log() override { return ++progress_.durable_sequence; }
  void flush_writes() override {}
  void compact_log(LogIndex) override {}
  void begin_checkpoint(LogPosition position) override { next_checkpoint_ = {position}; }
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

/// Makes `bytes` decodable, and fills in the nonces that a fuzzer cannot guess.
Bytes complete_message(Bytes bytes, const Environment& environment) {
  bytes.append(64, '\0');
  ByteReader reader(bytes);
  Message message;
  decode_from(reader, message);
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
  Replica replica({}, 3, options, 1, environment, environment, environment);
  Instant now{};
  while (input.remaining_bytes() > 0) {
    replica.poll(now);
    const auto flags = input.ConsumeIntegral<std::uint8_t>();
    now.monotonic += Duration(200 * (flags >> 3U));
    now.wall += Duration(200 * (flags >> 3U));
    const Bytes bytes = input.ConsumeRandomLengthString();
    replica.on_message(1 + (flags & 1U),
                       (flags & 2U) == 0 ? complete_message(bytes, environment) : bytes, now);
    if ((flags & 4U) != 0 && environment.is_leader) {
      replica.propose_entry("entry");
      replica.request_confirmation();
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
