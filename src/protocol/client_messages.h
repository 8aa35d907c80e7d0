// Messages between a client and the replicas of a shard. On the wire each is the byte
// Channel::kClient, a term, and a Request or Reply, encoded by base/codec.h.
//
// A request's term names the leader that the client addresses. Except for Hello and GetStatus, a
// node that does not lead that term drops the request and replies with LeaderInfo. A reply's term
// is the sender's. Every request is idempotent, and is sent again when the leader changes.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/actor.h"
#include "base/cluster_layout.h"
#include "base/codec.h"
#include "firmdb/client_types.h"
#include "program/catalog_source.h"
#include "program/catalog_writer.h"
#include "program/operations.h"
#include "replication/state_machine.h"

namespace firmdb::protocol {

using replication::Term;
using RequestId = std::uint64_t;

inline constexpr std::size_t kMaxPublishRows = 512;
/// Leaves time for a reply when a table's valid_for is shorter than a round trip.
inline constexpr Duration kMinPublishTimeout = std::chrono::milliseconds(200);
inline constexpr std::size_t kMaxRequestBytes = std::size_t{1} << 20U;
/// The limit of a Define with `is_restore`. Procedures can call each other, so all must fit in one.
inline constexpr std::size_t kMaxRestoreRequestBytes = program::kMaxSchemaBytes + kMaxRequestBytes;

/// A committed prefix of a site's log: its state::Incarnation and a state::HistoryPoint.
struct HistoryMark {
  std::uint32_t incarnation = 0;
  std::uint32_t run = 0;
  std::uint64_t entry_count = 0;
  /// state::ClockRecord::horizon at that point.
  WallTime horizon;
};

/// The bounds of LeaderInfo::hello_interval. The longer one makes transport keepalives unnecessary.
inline constexpr Duration kMinHelloInterval = std::chrono::milliseconds(50);
inline constexpr Duration kMaxHelloInterval = std::chrono::seconds(7);

/// Orders a site's clients by the most critical work that each has started there. 0: none.
using ClientRank = std::uint8_t;
inline constexpr ClientRank kPublisherRank = 1;
/// The rank of a client that runs transactions of `criticality`.
constexpr ClientRank to_client_rank(Criticality criticality) {
  return kPublisherRank + 1 + criticality;
}
/// An actuator follows a stream.
inline constexpr ClientRank kSubscriberRank = to_client_rank(kMaxCriticality - 1);
inline constexpr ClientRank kMaxClientRank = to_client_rank(kMaxCriticality);

/// Sent to every replica of the site on connection, and periodically. Answered by LeaderInfo.
/// A node drops other requests until it has accepted a Hello on the connection.
struct Hello {
  /// Empty: the certificate's identity. Only an administrator may name another role.
  std::string role;
  MonotonicTime sent_at;
  /// If not 0, the id of the role's definition. A later role of the same name is another one.
  std::uint32_t role_id = 0;
  /// The latest LeaderInfo::history.
  std::optional<HistoryMark> history;
  /// Random, and the same on all connections of one client, which share their request ids.
  std::uint64_t client_id = 0;
  ClientRank rank = 0;
  /// Neither this message nor its reply is acknowledged or retransmitted.
  bool is_best_effort = false;
};

/// Also pushed to every connected client, highest rank first, by a replica that becomes the leader,
/// and by a leader whose site time steps or whose `catalog_writer` changes.
struct LeaderInfo {
  /// The sender leads the reply's term and accepts requests.
  bool is_leader = false;
  /// Hello::sent_at if this answers a Hello.
  std::optional<MonotonicTime> hello_sent_at;
  /// The clock of the deadline in a transaction id; reliable only if `is_leader`.
  WallTime steady_time;
  /// The latest compiled version. A client that knew a newer one would wait for its compilation.
  program::CatalogVersion catalog_version = 0;
  /// Set if the Hello was rejected. With Reason::kSiteUnreachable it was accepted, but the shard
  /// awaits its recovery: this leader refuses or ignores all but an administrator's requests.
  std::optional<Error> error;
  /// A request to commit with less time left cannot succeed, and a failover could delay its answer
  /// beyond kAnswerGrace. The client does not send it.
  Duration min_timeout{};
  /// Steady time minus site time: the sum of the backward steps of the site's clocks.
  Duration step_offset{};
  /// Set if a serving leader answers a Hello.
  std::optional<HistoryMark> history;
  /// The site has been erased or has returned to older files since Hello::history. It drops the
  /// connection's requests until a Hello has another history. Such a message has no other field
  /// than `hello_sent_at` and `history`.
  bool is_history_lost = false;
  /// That of the cluster file which the node has accepted.
  ClusterLayout layout;
  /// The time between this client's Hellos while it has no open transaction or stream.
  Duration hello_interval = kMinHelloInterval;
  /// That of the sender's site.
  ShardIndex shard_count = 1;
  /// That of the latest logged catalog version.
  program::CatalogWriter catalog_writer;
};

struct PublishedRow {
  /// An encoded Row.
  ByteView row;
  /// The latest sample time among the client's unacknowledged earlier rows of the same sensor.
  std::optional<WallTime> predecessor_time;
};

/// At most kMaxPublishRows rows, all of the addressed shard. Answered by PublishReply.
struct Publish {
  RequestId request_id = 0;
  program::CatalogVersion min_catalog_version = 0;
  std::string table;
  /// Concatenated PublishedRow values, which the leader decodes when it ingests the request.
  Bytes rows;
  /// The LeaderInfo::step_offset that the client knew when the rows were published.
  std::optional<Duration> step_offset;
  /// The columns that `rows` were built for: program::hash_column_names() of the first
  /// `column_count`. A table with others refuses the request with Reason::kCatalogChanged.
  std::uint32_t column_count = 0;
  std::uint32_t column_hash = 0;
  /// The first term that may have received the request, or 0 if the client knew none.
  Term first_term{};
  /// By the publisher's own wall clock; WallTime{} if its samples may be stamped with site time.
  WallTime published_at;
};

inline Error make_replaced_table_error(const std::string& table) {
  return {Reason::kCatalogChanged,
          "table \"" + table + "\" has other columns than those that the rows were built for"};
}

struct PublishReply {
  RequestId request_id = 0;
  std::uint32_t accepted_count = 0;
  /// Duplicate, reordered or already expired rows.
  std::uint32_t ignored_count = 0;
  /// Invalid or future-stamped rows; `error` describes the first. Other rows are unaffected.
  std::uint32_t rejected_count = 0;
  std::optional<Error> error;
  /// The ascending indexes of the rows that arrived before their predecessor. They had no effect,
  /// and the client sends them again.
  std::vector<std::uint32_t> early_indexes;
  /// The ignored rows that had expired.
  std::uint32_t expired_count = 0;
  /// At least the versions of the rows, or 0 from an earlier release. The client's next
  /// transaction may run at a shard whose clock is behind.
  Timestamp clock{};
  /// The client should send fewer requests for this table.
  bool has_backlog = false;
};

/// How long a publish may wait for its turn, at its client and again at the leader.
inline Duration get_max_publish_wait(Duration valid_for) {
  return std::clamp<Duration>(valid_for / 2, std::chrono::milliseconds(20),
                              std::chrono::seconds(1));
}

inline Error make_publish_refusal(SiteId site) {
  return {Reason::kOverload,
          "site " + std::to_string(site) + " receives more readings than it can store"};
}

enum class ExecuteMode : std::uint8_t {
  /// A whole transaction; `text` is a procedure name. Answered by Answer.
  kCall,
  /// A whole transaction; `text` is one SQL statement. Answered by Answer.
  kAutocommit,
  /// One SQL statement of an interactive transaction. Answered by StatementReply, or by Answer if
  /// the transaction aborted. An Answer may also arrive between statements.
  kStatement,
  kCommit,
  kRollback,
  kMaxValue = kRollback,
};

struct Execute {
  /// From TransactionId::make_for_client, so it holds the deadline.
  TransactionId id;
  ExecuteMode mode = ExecuteMode::kCall;
  /// Index of this request in its transaction. One request is outstanding at a time.
  std::uint32_t step = 0;
  Criticality criticality = 0;
  /// The largest values that this client has seen, so that it reads its own writes and DDL.
  Timestamp min_timestamp{};
  program::CatalogVersion min_catalog_version = 0;
  std::string text;
  Row arguments;
  /// The transaction must abort if it writes or triggers; the client relies on that at a timeout.
  bool is_read_only = false;
  /// 0, or the program::compute_schema_digest() of the catalog that step 0 requires.
  std::uint64_t schema_digest = 0;
  /// At a site with several shards: the part of `min_timestamp` that the site itself has answered
  /// with. A shard that cannot accept it yet waits until a sibling's heartbeat has confirmed it.
  std::optional<Timestamp> min_home_timestamp;
};

struct StatementReply {
  TransactionId id;
  std::uint32_t step = 0;
  ResultSet result;
};

/// Invariant: an answer binds only the reply's term. A client that has sent the
/// transaction to a later term must ignore it, and must not send the transaction after accepting
/// it.
struct Answer {
  TransactionId id;
  Decision decision;
  /// `decision` has only the readings that expire first. The client reports it if the complete
  /// answer does not arrive in time.
  bool is_abridged = false;
};

/// Transaction `id` waits for a credit, so the client should send fewer like it.
struct Backlog {
  TransactionId id;
  /// The client's waiting transactions of that procedure and criticality.
  std::uint32_t waiting_count = 0;
};

/// Applies a DDL script atomically. Sent to `writer`; answered by DefineReply.
struct Define {
  RequestId request_id = 0;
  /// Random, and the same in every retransmission.
  std::uint64_t change_id = 0;
  std::string script;
  /// The site does not start to log the script from this time on.
  WallTime deadline;
  /// The client sends copies of the request for this long at most.
  Duration timeout{};
  /// `script` is an encoded std::vector<program::Definition> from a backup.
  bool is_restore = false;
  /// No copy of the request is applied after the next handover.
  program::CatalogWriter writer;
  /// Hands the catalog over with this script's version.
  std::optional<SiteId> next_site;
};

/// Invariant: after a reply with an error, the reply's term never applies the script.
struct DefineReply {
  RequestId request_id = 0;
  program::CatalogVersion catalog_version = 0;
  std::vector<std::string> warnings;
  std::optional<Error> error;
  /// The writer of the next version. Not set with an `error`.
  program::CatalogWriter writer;
  /// Define::writer has handed over without applying the script, which may be sent to `writer`.
  bool is_redirect = false;
};

/// The most bytes that the envelope of `request` may have.
template <typename Message>
std::size_t get_max_request_bytes(const Message& request) {
  if constexpr (std::is_same_v<Message, Define>) {
    return request.is_restore ? kMaxRestoreRequestBytes : kMaxRequestBytes;
  } else if constexpr (std::is_same_v<Message, Execute>) {
    // The text counts separately, so one INSERT can carry all that a transaction may write.
    return kMaxRequestBytes + (request.text.size() < kMaxRequestBytes ? request.text.size() : 0);
  } else {
    return kMaxRequestBytes;
  }
}

struct GetCatalog {
  RequestId request_id = 0;
  program::CatalogVersion min_catalog_version = 0;
  /// nullopt asks for the tables, procedures and roles. Otherwise the reply has a page of the rules
  /// from this id on, of exactly `min_catalog_version` if that is still loaded; none after the
  /// last.
  std::optional<std::uint32_t> first_rule_id;
};

/// Role definitions are sent only to administrators.
struct CatalogReply {
  RequestId request_id = 0;
  program::CatalogSource source;
};

/// Sent to get_home_shard(id).
struct GetOutcome {
  RequestId request_id = 0;
  TransactionId id;
  /// The sender created `id` and will send no further request under it, so the site may fence it.
  bool is_closed = false;
};

/// Status::kOutcomeUnknown comes with kInProgress, kNotRetained or kPermissionDenied.
struct OutcomeReply {
  RequestId request_id = 0;
  Outcome outcome;
};

/// A shard numbers the records of each stream consecutively, identically on all of its replicas.
/// Each stream starts at its own random origin, so a sequence number also identifies its stream.
enum class StreamKind : std::uint8_t {
  /// Outcome records: every triggered transaction homed at the site, and every client
  /// transaction that wrote or fired, or had the right to and was aborted.
  kOutcomes,
  /// ChangeRecord records: every write to the site's durable rows.
  kChanges,
  kMaxValue = kChanges,
};

struct ChangeRecord {
  program::TableId table = 0;
  TransactionId transaction;
  Timestamp timestamp{};
  WallTime deadline;
  bool is_delete = false;
  /// A program::EncodedRow. From cluster version 8 on, varints follow it, which earlier clients do
  /// not read: the transaction's criticality, and the shard's step offset in microseconds unless 0.
  ByteView row;
};

/// Starts a subscription, or repositions the one with the same `request_id`. It ends with the term.
struct Subscribe {
  RequestId request_id = 0;
  StreamKind kind = StreamKind::kOutcomes;
  /// nullopt: the end of the stream. 0: its origin.
  std::optional<std::uint64_t> start_sequence;
  /// If not empty and `is_cursor_open` is false, the request starts no subscription. It creates
  /// this cursor at `start_sequence` if it is new, sets its `tables`, and is answered by a
  /// StreamBatch without records at the cursor's position.
  std::string cursor;
  /// The tables whose changes to send. Empty: all.
  std::vector<std::string> tables;
  /// A site that lacks one of `tables` waits for this version.
  program::CatalogVersion catalog_version = 0;
  bool is_cursor_open = false;
};

/// StreamBatch::hidden_count in the answer to the opening of a cursor. At a site with several
/// shards, a new cursor is unconfirmed until its first UpdateCursor.
struct CursorState {
  enum : std::uint8_t { kConfirmed, kCreatedByThisRequest, kUnconfirmed };
};

/// A role of this name exists while `firmdb restore` runs. Restored rows are no new changes, so
/// sites then have no cursors and no subscriptions of the change stream.
inline constexpr std::string_view kRestoreMarkerRole = "firmdb_restore_in_progress";

/// Answered by Acknowledgement once the change is replicated.
struct UpdateCursor {
  RequestId request_id = 0;
  std::string name;
  /// The last processed record. nullopt drops the cursor.
  std::optional<std::uint64_t> sequence;
};

struct Unsubscribe {
  RequestId request_id = 0;
};

inline constexpr Duration kStreamHeartbeatInterval = std::chrono::milliseconds(50);
/// The client answers by itself this long before kAnswerGrace ends, to allow for timer latency.
inline constexpr Duration kAnswerMargin = std::chrono::milliseconds(3);

/// Records [first_sequence, first_sequence + records.size()). With none, it is a heartbeat.
struct StreamBatch {
  RequestId request_id = 0;
  std::uint64_t first_sequence = 0;
  /// Number of records just before `first_sequence` that were requested but are not retained.
  std::uint64_t missed_count = 0;
  /// Encoded records. One that the subscriber does not follow is empty.
  std::vector<ByteView> records;
  /// The sequence number of the stream's first record.
  std::uint64_t origin = 0;
  /// No record so far has a later timestamp, so a read from this one on includes them all.
  Timestamp clock{};
  /// Number of records just before `first_sequence` that the subscriber does not follow. It is 0 if
  /// `missed_count` is not.
  std::uint64_t hidden_count = 0;

  /// The first record that the batch accounts for.
  [[nodiscard]] std::uint64_t get_start_sequence() const {
    return first_sequence - missed_count - hidden_count;
  }
};

/// Reads one page of a table's rows at the addressed site, for backups and exports. Each request
/// makes the leader retain the versions at `timestamp` for kScanRetention.
struct Scan {
  RequestId request_id = 0;
  std::string table;
  /// Timestamp{}: the site's current timestamp.
  Timestamp timestamp{};
  /// Empty, or ScanReply::next_key.
  program::Key start_key;
  /// 0, or ScanReply::table_id.
  program::TableId table_id = 0;
  /// As in Execute, if the site chooses `timestamp`.
  Timestamp min_timestamp{};
};

inline constexpr Duration kScanRetention = std::chrono::seconds(10);

struct ScanReply {
  RequestId request_id = 0;
  Timestamp timestamp{};
  std::vector<program::EncodedRow> rows;
  /// Empty after the last page.
  program::Key next_key;
  std::optional<Error> error;
  program::TableId table_id = 0;
  /// In the node's cluster file.
  SiteId site_count = 0;
};

/// Administrators only. Retains the snapshot like a Scan. Answered by SnapshotReply.
struct DescribeSnapshot {
  RequestId request_id = 0;
  /// As in SnapshotRequest.
  Timestamp timestamp{};
  std::uint64_t after_arming_sequence = 0;
};

struct SnapshotReply {
  RequestId request_id = 0;
  SnapshotState state;
  std::optional<Error> error;
};

/// Answered by any replica.
struct GetStatus {
  RequestId request_id = 0;
};

/// A Prometheus sample. Counters end in _total and histograms in _bucket, _sum and _count.
using Metric = NodeStatus::Metric;

/// The node's wall clock, as Unix time, when it answered the status request.
inline constexpr std::string_view kWallClockMetric = "firmdb_wall_clock_seconds";

struct StatusReply {
  RequestId request_id = 0;
  /// See NodeStatus.
  std::string role;
  std::uint64_t applied_index = 0;
  program::CatalogVersion catalog_version = 0;
  /// Conditions that need an operator, such as a clock that disagrees with its peers.
  std::vector<std::string> warnings;
  /// Leaders only: the sites that this one exchanges heartbeats with but cannot reach.
  std::vector<SiteId> unreachable_sites;
  std::vector<Metric> metrics;
  std::vector<NodeStatus::Action> latest_actions;
  std::vector<std::string> rule_warnings;
  NodeStatus::Membership membership;
  std::uint64_t layout_digest = 0;
  NodeStatus::Versions versions;
  bool is_diverged = false;
  SiteId catalog_site = 0;
};

/// Administrators only. Acknowledged when the handover starts.
struct TransferLeadership {
  RequestId request_id = 0;
  /// nullopt: the most up-to-date follower.
  std::optional<ReplicaIndex> target;
};

/// Administrators only. Acknowledged at once, also by a leader that cannot start the change yet.
struct ChangeReplicas {
  RequestId request_id = 0;
  std::vector<ReplicaIndex> added;
  std::vector<ReplicaIndex> removed;
};

/// Administrators only. Acknowledged when a state::VersionRecord is appended.
struct AdvanceVersion {
  RequestId request_id = 0;
  ClusterVersion version = 0;
  /// Otherwise the shard only accepts `version`.
  bool should_activate = false;
  /// In the client's cluster file. A client that lacks a site cannot have asked all shards.
  SiteId site_count = 0;
};

/// Administrators only. Acknowledged once a state::RestoreRecord is replicated.
struct MarkRestored {
  RequestId request_id = 0;
  Timestamp backup_timestamp{};
  program::CatalogVersion min_catalog_version = 0;
};

/// In a system table, the numbers of a shard's events, locks and failed actions start at its index
/// times this.
inline constexpr std::int64_t kShardNumberStep = 1'000'000'000'000'000;

/// An administrator's Scan of this name, which is no identifier of a table, reads the episodes.
inline constexpr std::string_view kEpisodeTable = "firmdb episodes";

/// The values of a row of kEpisodeTable. The sensor's primary key follows them. In RestoreEpisodes,
/// a row whose kRule is NULL is a sensor, and its kState is its last sample.
struct EpisodeColumn {
  enum : std::uint8_t { kSite, kRule, kTable, kState, kFirstKeyColumn };
};

/// The same for the pending delayed steps.
inline constexpr std::string_view kStepTable = "firmdb steps";

struct StepColumn {
  enum : std::uint8_t { kSite, kId, kDescription, kCount };
};

/// Administrators only. Adds those rows of kEpisodeTable whose sensors the shard owns, with the ids
/// that their rules are about to get. A site's first shard records an outcome for each row of
/// kStepTable.
struct RestoreEpisodes {
  RequestId request_id = 0;
  std::vector<Row> rows;
  program::CatalogVersion min_catalog_version = 0;
};

/// Administrators only. Answered by RecoveryReply.
struct RecoveryStep {
  RequestId request_id = 0;
  /// An encoded state::RecoveryRequest.
  Bytes request;
};

struct RecoveryReply {
  RequestId request_id = 0;
  /// An encoded state::ShardSurvey or state::LedgerPage.
  Bytes reply;
  std::optional<Error> error;
};

/// Answers TransferLeadership, ChangeReplicas, AdvanceVersion, UpdateCursor, MarkRestored,
/// RestoreEpisodes, and a Subscribe that is rejected.
struct Acknowledgement {
  RequestId request_id = 0;
  std::optional<Error> error;
};

using Request =
    std::variant<Hello, Publish, Execute, Define, GetCatalog, GetOutcome, Subscribe, Unsubscribe,
                 Scan, GetStatus, TransferLeadership, UpdateCursor, MarkRestored, DescribeSnapshot,
                 RestoreEpisodes, ChangeReplicas, AdvanceVersion, RecoveryStep>;
using Reply = std::variant<LeaderInfo, PublishReply, StatementReply, Answer, DefineReply,
                           CatalogReply, OutcomeReply, StreamBatch, ScanReply, StatusReply,
                           Acknowledgement, SnapshotReply, Backlog, RecoveryReply>;

/// A whole message; `Body` is Request or Reply.
template <typename Body>
struct Envelope {
  Channel channel = Channel::kClient;
  Term term{};
  Body body;
};

/// Replaces the contents of `writer` with the Envelope<Body> that holds `message`.
template <typename Body, typename Message>
void encode_envelope(ByteWriter& writer, Term term, const Message& message) {
  writer.clear();
  encode_to(writer, Channel::kClient);
  encode_to(writer, term);
  encode_alternative<Body>(writer, message);
}

}  // namespace firmdb::protocol
