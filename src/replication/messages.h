// Messages between the replicas of a shard: Channel::kReplication, then an encoded Message.
#pragma once

#include <absl/container/inlined_vector.h>

#include <variant>

#include "replication/log_store.h"

namespace firmdb::replication {

/// A counter that starts at a random value in each incarnation. A reply that echoes a token was
/// sent after that token was issued.
using Token = std::uint64_t;

/// Asks a peer for its wall clock and the extent of its log.
struct Probe {
  std::uint64_t incarnation = 0;
  MonotonicTime sent_at;
  /// The sender's wall clock minus its monotonic clock. A change reveals a clock step.
  Duration clock_base{};
  /// The end of the sender's log, if it has restarted and has no floor yet.
  std::optional<LogPosition> restart_position;
  /// The sender counts the reply toward its floor only once all of these have answered too. They
  /// then know of its restart, so the recipient keeps its epoch while it sends only to them.
  ReplicaSet promised_respondents;
};

struct ProbeReply {
  Probe probe;
  WallTime wall_time;
  Duration clock_base{};
  LogPosition last_position;
  /// The sender's disk has every committed entry that any of its incarnations acknowledged, and
  /// the term of every election that they helped to win.
  bool is_caught_up = false;
  /// The sender's longest round trip to a peer.
  Duration max_round_trip{};
  /// ReplicaOptions::preferred_leader has answered a recent probe of the sender.
  bool reaches_home = false;
  /// The sender's site time minus `wall_time`.
  Duration site_time_offset{};
  /// The sender knows that its disk lacks data, and is not caught up.
  bool has_discarded_data = false;
  /// The sender's ReplacedProcesses, if `probe` has a `restart_position`.
  std::vector<std::uint64_t> replaced_epochs;
  /// The sender would campaign, which offers its log for a copy, but cannot store its term.
  bool offers_log = false;
  /// The sender is unverified, and its log would replace the entry at `probe.restart_position`.
  bool is_unverified_fork = false;
  /// That of the log which ends at `last_position`.
  Configuration configuration;
};

/// A pre-vote asks about the term after the sender's and changes no durable state.
struct VoteRequest {
  Token token = 0;
  bool is_pre_vote = false;
  LogPosition last_position;
};

/// A denial is not sent.
struct VoteGrant {
  Token token = 0;
  bool is_pre_vote = false;
};

/// Answers a message of an earlier term.
struct TermNotice {};

struct EntryView {
  Term term{};
  /// May be empty in an entry that starts a term or a configuration.
  ByteView payload;
  std::optional<Configuration> configuration;
};

/// Without entries it is a heartbeat.
struct Append {
  Token token = 0;
  LogIndex commit_index{};
  /// A majority has acknowledged the leader recently. If false, election timers keep running.
  bool has_quorum = false;
  /// The recipient starts an election once it has this entry.
  std::optional<LogIndex> handover_index;
  LogPosition previous;
  absl::InlinedVector<EntryView, 4> entries;
  /// Counts the messages to one follower. A late duplicate resets no election timer.
  std::uint64_t sequence = 0;
};

struct CheckpointChunk {
  CheckpointInfo checkpoint;
  std::uint64_t chunk_index = 0;
  ByteView data;
};

/// How well a follower could lead, in ascending order.
enum class Readiness : std::uint8_t {
  /// Not caught up since its restart. It counts toward no majority.
  kRecovering,
  /// It has a backlog, or is shutting down.
  kLagging,
  /// Up to date, but its clock, disk or CPU has recently had a problem.
  kImpaired,
  kHealthy,
  /// Healthy, and without any sign of CPU contention.
  kUncontended,
  kMaxValue = kUncontended,
};

/// A follower's whole state, so any acknowledgement replaces all earlier ones.
struct Ack {
  /// The highest token received in this term.
  Token token = 0;
  /// Orders the acknowledgements of one incarnation in one term.
  std::uint64_t sequence = 0;
  /// The log equals the leader's up to here, in memory and on disk respectively.
  LogIndex matched_index{};
  LogIndex durable_index{};
  /// Set if the leader has sent entries beyond matched_index: the last entry that may match.
  std::optional<LogPosition> rewind_hint;
  /// The checkpoint that is being received, and the number of its chunks that are stored.
  LogIndex checkpoint_index{};
  std::uint64_t chunk_count = 0;
  Readiness readiness = Readiness::kLagging;
};

/// A recovering replica without a leader asks a peer to stream its log, as a leader would.
struct CopyRequest {
  /// The peer streams only while its log has this entry, which determines all earlier ones.
  LogPosition target;
};

using MessageBody = std::variant<Probe, ProbeReply, VoteRequest, VoteGrant, TermNotice, Append,
                                 CheckpointChunk, Ack, CopyRequest>;

/// A random number that identifies one copy of a log between two replicas that do not lead.
enum class CopyId : std::uint64_t {};
inline constexpr CopyId kNoCopy{};

struct MessageHeader {
  Channel channel = Channel::kReplication;
  Term term{};
  /// Random at each start of the sender, and incremented when it learns that a peer has restarted.
  std::uint64_t restart_epoch = 0;
  /// Set in a CopyRequest and in the Append, CheckpointChunk and Ack messages of that copy.
  CopyId copy_id = kNoCopy;
  /// These two describe the sender's disk.
  SiteIncarnation site_incarnation = 0;
  FileState file_state{FileStatus::kVerified};
};

struct Message {
  MessageHeader header;
  MessageBody body;
};

}  // namespace firmdb::replication
