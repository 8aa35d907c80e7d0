// Arguments and results of the operations in firmdb/client.h.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "firmdb/outcome.h"

namespace firmdb {

template <typename T>
using Result = std::variant<T, Error>;

/// Called exactly once, unless it is empty.
template <typename T>
using Callback = std::function<void(T&&)>;

struct TransactionOptions {
  /// Time from `start_time` to the deadline: positive and at most kMaxTimeout.
  Duration timeout = std::chrono::seconds(2);
  Criticality criticality = 0;
  /// The server aborts the transaction if it writes or triggers, so a missing answer is reported as
  /// Status::kAborted instead of Status::kOutcomeUnknown.
  bool is_read_only = false;
  /// nullopt: the time of the call. An open-loop generator passes the scheduled time.
  std::optional<std::chrono::steady_clock::time_point> start_time;
  /// If not 0, identifies the tables and procedures that a SQL session described its statement
  /// with. A site that has others refuses the transaction with Reason::kCatalogChanged.
  std::uint64_t schema_digest = 0;
  /// The shard of the home site that should coordinate the transaction, modulo their count; best is
  /// the one with its rows. Another takes over while it has no leader. nullopt: each in turn.
  std::optional<ShardIndex> home_shard;
};

struct TransactionResult {
  TransactionId id;
  Decision decision;

  /// Returns the result, or the reason why there is none. With Reason::kResultUnavailable, the
  /// transaction has committed nevertheless.
  [[nodiscard]] Result<ResultSet> get_result() const {
    if (decision.status != Status::kCommitted ||
        decision.error.reason == Reason::kResultUnavailable) {
      return decision.error;
    }
    return decision.result;
  }
};

/// The four counts add up to the number of rows published.
struct PublishResult {
  std::uint64_t accepted_count = 0;
  /// Duplicate, reordered or already expired rows. After a failover, this includes a row that the
  /// previous leader had stored if its sensor has a newer sample by then.
  std::uint64_t ignored_count = 0;
  /// Rows that were not stored: invalid or future-stamped ones, and those that the client never
  /// sent or that their site rejected for another reason than overload.
  std::uint64_t rejected_count = 0;
  /// Rows that expired or timed out without a reply, or whose site is unreachable or overloaded.
  /// The site may have accepted them, or may still do so.
  std::uint64_t unacknowledged_count = 0;
  /// The cause for the first rejected or unacknowledged row.
  std::optional<Error> error;
  /// The ascending indexes of the rejected and unacknowledged rows. A site does not say which rows
  /// it rejected, so the other rows of that request are listed too.
  std::vector<std::size_t> unconfirmed_indexes;
  /// The sites, in ascending order, whose replies the call did not wait for.
  std::vector<SiteId> unreachable_sites;
  /// The ignored rows that were older than their table's valid_for when they arrived.
  std::uint64_t expired_count = 0;
};

struct DefinitionResult {
  std::uint64_t catalog_version = 0;
  std::vector<std::string> warnings;
};

struct CatalogDefinition {
  enum class Kind : std::uint8_t { kTable, kProcedure, kRule, kRole };

  Kind kind = Kind::kTable;
  std::uint32_t id = 0;
  std::string name;
  /// Statements that recreate the object.
  std::string sql;
  bool is_enabled = true;
};

/// Only administrators receive the roles.
struct CatalogSnapshot {
  std::uint64_t version = 0;
  std::uint32_t next_id = 0;
  std::vector<CatalogDefinition> definitions;
};

struct ScanRequest {
  SiteId site = 0;
  std::string table;
  /// Timestamp{}: the site's current timestamp. Pass ScanPage::timestamp for later pages, and to
  /// other sites for one consistent snapshot.
  Timestamp timestamp{};
  /// Empty, or ScanPage::next_key.
  std::string start_key;
  /// 0, or ScanPage::table_id. The scan fails with Reason::kConflict if the table was replaced.
  std::uint32_t table_id = 0;
};

struct ScanPage {
  Timestamp timestamp{};
  std::vector<Row> rows;
  /// Empty after the last page.
  std::string next_key;
  std::uint32_t table_id = 0;
  /// More than Client::get_site_count() if the client's cluster file lacks a site.
  SiteId site_count = 0;
};

struct SnapshotRequest {
  SiteId site = 0;
  /// Timestamp{}: the site's current timestamp.
  Timestamp timestamp{};
  /// 0, or SnapshotState::page_end.
  std::uint64_t after_arming_sequence = 0;
  ShardIndex shard_index = 0;
};

/// What a backup needs of a shard besides its rows. Only `timestamp` and the rows are versioned, so
/// the other fields hold for the snapshot only if they are equal before and after its timestamp.
struct SnapshotState {
  /// Of a rule's changes, the one with the greatest `changed_at` and `origin_site` applies.
  struct ArmingChange {
    std::uint32_t rule_id = 0;
    bool is_armed = false;
    WallTime changed_at;
    SiteId origin_site = 0;
  };

  Timestamp timestamp{};
  std::uint64_t catalog_version = 0;
  SiteId site_count = 0;
  /// By site; 0 if it is unknown. A site that starts on empty disks gets a new one.
  std::vector<std::uint32_t> incarnations;
  /// The site's next changes, and the sequence number of the last one.
  std::vector<ArmingChange> arming_page;
  std::uint64_t page_end = 0;
  std::uint64_t last_arming_sequence = 0;
  /// An undecided transaction of the site arms or disarms a rule.
  bool is_arming_undecided = false;
  /// The site's clock, and the one of the deadlines in its clients' transaction ids. After a
  /// backward step, both differ from `timestamp`.
  WallTime site_time;
  WallTime steady_time;
  /// By site and shard index. `incarnations` has only those of the first shards.
  std::vector<std::vector<std::uint32_t>> shard_incarnations;
};

struct NodeStatus {
  /// A Prometheus sample.
  struct Metric {
    struct Label {
      std::string name;
      std::string value;
    };
    std::string name;
    std::vector<Label> labels;
    double value = 0;
  };

  struct Action {
    TransactionId id;
    WallTime decided_at;
    Criticality criticality = 0;
    Reason reason = Reason::kNone;
    bool has_parent = false;
  };

  /// The replicas of the node's shard, as its log has them: docs/replication.md#membership.
  struct Membership {
    /// Equal, unless a change is in progress.
    std::vector<std::uint8_t> old_voters;
    std::vector<std::uint8_t> voters;
    /// "stable", "learning", "joint" or "retiring".
    std::string phase;
    /// Leaders only: the phase is committed, and the replicas that the next one waits for.
    bool is_committed = false;
    std::vector<std::uint8_t> awaited_replicas;
  };

  /// See docs/operations.md#upgrading.
  struct Versions {
    /// The highest that the node's build supports.
    std::uint8_t supported = 0;
    /// These two are its shard's, as far as the node has applied the log.
    std::uint8_t accepted = 0;
    std::uint8_t active = 0;
  };

  /// "leader", "follower", "candidate", "lagging", "recovering", "learner", "nonmember",
  /// "rolled_back" or "awaiting_recovery".
  std::string role;
  std::uint32_t term = 0;
  std::uint64_t applied_index = 0;
  std::uint64_t catalog_version = 0;
  std::vector<std::string> warnings;
  std::vector<SiteId> unreachable_sites;
  std::vector<Metric> metrics;
  /// The last triggered transaction that the node decided, for each combination of criticality,
  /// reason and has_parent.
  std::vector<Action> latest_actions;
  /// Leaders only: up to 10 rows of firmdb_rule_warnings, as text.
  std::vector<std::string> rule_warnings;
  Membership membership;
  /// Equal among nodes whose cluster files list the same nodes.
  std::uint64_t layout_digest = 0;
  Versions versions;
  /// A digest of the node's state has differed from its leader's.
  bool is_diverged = false;
  /// The site that orders the successor of `catalog_version`.
  SiteId catalog_site = 0;
};

enum class StreamId : std::uint64_t {};

/// For each shard of a site, the next sequence number of its own stream.
using StreamPosition = std::vector<std::uint64_t>;

struct StreamOptions {
  /// nullopt: the home site.
  std::optional<SiteId> site;
  /// To resume, pass the last processed sequence number plus 1. A number from another stream, site
  /// or cluster fails with Reason::kInvalidRequest. 0: the stream's first record. nullopt: the end
  /// of the stream at the first on_live(). Other numbers fail once several shards of the site have
  /// records in the stream.
  std::optional<std::uint64_t> start_sequence;
  /// If not empty, the stream resumes at the site's stored cursor of this name, which
  /// Client::acknowledge_cursor() advances. `start_sequence` only positions a new cursor.
  std::string cursor;
  /// For a `cursor` of the change stream: the tables whose changes it delivers and retains. They
  /// replace those of its earlier subscriptions. Empty: all that the role may read.
  std::vector<std::string> tables;
  /// If not empty, the stream resumes at this value of StreamHandler::on_position(), whatever
  /// `start_sequence` is and wherever `cursor` is.
  StreamPosition start_position;
};

/// Receives each record of one site's stream once and in order, across leader changes. Any of the
/// functions may be empty.
template <typename Record>
struct StreamHandler {
  std::function<void(std::uint64_t sequence, Record&& record)> on_record;
  /// The site no longer retains `missed_count` records from `first_sequence`.
  std::function<void(std::uint64_t first_sequence, std::uint64_t missed_count)> on_gap;
  /// The stream has started, or has resumed after on_silence().
  std::function<void(std::uint64_t next_sequence)> on_live;
  /// No record or heartbeat has arrived for kStreamSilenceTimeout. The client keeps resubscribing.
  std::function<void()> on_silence;
  /// The subscription was rejected or the client was closed. No call follows.
  std::function<void(const Error& error)> on_error;
  /// Precedes each on_record(), on_gap() and on_live() with the position after that event.
  std::function<void(const StreamPosition& position)> on_position;
};

inline constexpr Duration kStreamSilenceTimeout = std::chrono::milliseconds(200);

}  // namespace firmdb
