// The actuator's logic, without I/O: changes and the broker's replies go in, messages and the
// cursor's position come out. Times are site time. Not thread-safe.
//
// Invariants: no command is published at or after its deadline. The cursor passes a command only
// after the broker has accepted it from some process, or has answered this one's report of it and
// the log has that report. The commands of one topic, or of one criticality, keep their order.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <set>

#include "connect/metrics.h"
#include "connect_mqtt/message.h"

namespace firmdb::connect::mqtt {

/// The PUBACK reason codes of MQTT 5. Those from 0x80 are refusals.
inline constexpr int kPublishSuccess = 0;
inline constexpr int kNoMatchingSubscribers = 0x10;

class CommandQueue {
 public:
  struct Publication {
    std::uint64_t sequence = 0;
    Message message;
    /// nullopt for a report.
    std::optional<Duration> time_left;
  };

  /// A standby holds each command for `standby_delay`, or half of its time left if that is shorter.
  /// The references must outlive the queue.
  CommandQueue(const Mapping& mapping, SiteId site, Duration standby_delay, Metrics& metrics)
      : mapping_(mapping), site_(site), standby_delay_(standby_delay), metrics_(metrics) {}

  /// These two take the records of the mapping's tables in order.
  void add_change(std::uint64_t sequence, const Change& change, WallTime now,
                  std::optional<std::uint64_t> shard_sequence = std::nullopt);
  /// `shard_sequence` replaces `first_sequence` in the report.
  void add_gap(std::uint64_t first_sequence, std::uint64_t missed_count,
               std::optional<std::uint64_t> shard_sequence = std::nullopt);
  /// The records up to `sequence` that were not added are no commands.
  void skip_records(std::uint64_t sequence) {
    first_sequence_ = std::min(first_sequence_, sequence);
    last_sequence_ = sequence;
  }
  /// The broker has delivered another process's command.
  void handle_peer_message(const Message& message);

  /// Of the next commands of each criticality, drops those that a peer has sent, and reports
  /// expired ones. Also writes the reports for which the log had no room.
  void expire_commands(WallTime now);
  /// Returns the most critical due command, or else the next report. The caller publishes it at
  /// once.
  std::optional<Publication> take_publication(WallTime now);
  /// A command that is answered at or after its deadline is reported, because its device may have
  /// discarded it.
  void handle_reply(std::uint64_t sequence, int reason_code, WallTime now = {});
  /// The connection was lost, so the publications without a reply are queued again.
  /// `refusal_code` is as for BrokerConnection::Handlers::on_closed().
  void requeue_publications(int refusal_code = 0);

  /// When a standby's next command is due.
  [[nodiscard]] std::optional<WallTime> get_next_send_time() const;
  /// The last sequence number up to which every record is finished.
  [[nodiscard]] std::optional<std::uint64_t> get_finished_sequence() const;
  [[nodiscard]] std::size_t get_command_count() const { return entries_.size() - report_count_; }
  [[nodiscard]] std::size_t get_report_count() const { return report_count_; }

 private:
  struct Entry {
    Message message;
    WallTime send_time;
    WallTime deadline;
    bool is_report = false;
    /// A command's own, or that of a later one of its topic if that is higher.
    Criticality criticality = 0;
    /// The connections that have ended while it was unanswered, and those with a refusal.
    int loss_count = 0;
    int refusal_count = 0;

    /// It may be what ends the connections, so it is sent while no other is unanswered.
    [[nodiscard]] bool is_suspect() const { return loss_count > 1 || refusal_count > 0; }
  };

  /// The commit timestamp of a topic's latest command of each criticality.
  using TopicTimestamps = std::map<Criticality, Timestamp>;

  /// Records `change`. Returns false if a more critical command of `topic` follows it in the serial
  /// order, but has preceded it in the stream.
  bool record_topic_order(const std::string& topic, const Change& change);
  /// Keeps the time that each command has left when site time steps back.
  void observe_time(WallTime now);
  void queue_command(std::uint64_t sequence, Criticality criticality);
  /// The set in which `entry` waits for its publication.
  std::set<std::uint64_t>& select_queue(const Entry& entry) {
    return entry.is_report ? unsent_reports_ : unsent_commands_.at(entry.criticality);
  }
  /// Removes a command or a report, and returns it.
  Entry remove_entry(std::uint64_t sequence);
  /// Reports a command. A report is only logged.
  void refuse_entry(std::uint64_t sequence, std::string_view detail);
  void write_reports();
  void report_command(std::uint64_t sequence, std::string_view reason, std::string_view detail);
  void queue_report(std::uint64_t sequence, std::string_view reason, nlohmann::json report);

  const Mapping& mapping_;
  SiteId site_;
  Duration standby_delay_;
  Metrics& metrics_;
  /// Of the records that were added.
  std::uint64_t first_sequence_ = UINT64_MAX;
  std::optional<std::uint64_t> last_sequence_;
  /// Unfinished records, by sequence number. A gap has its first number.
  std::map<std::uint64_t, Entry> entries_;
  /// By Entry::criticality.
  std::array<std::set<std::uint64_t>, kMaxCriticality + 1> unsent_commands_;
  std::set<std::uint64_t> unsent_reports_;
  std::set<std::uint64_t> unanswered_;
  /// The unfinished commands. Their criticalities do not rise with their sequence numbers.
  absl::flat_hash_map<std::string, std::set<std::uint64_t>> commands_by_topic_;
  std::map<std::uint64_t, std::string> unlogged_reports_;
  /// Of `entries_`.
  std::size_t report_count_ = 0;
  /// The recently used topics, and those before them.
  std::array<absl::flat_hash_map<std::string, TopicTimestamps>, 2> topic_timestamps_;
  WallTime last_time_;
  /// Hashes of the latest peer messages, which can arrive before their changes.
  absl::flat_hash_set<std::size_t> peer_hashes_;
  std::deque<std::size_t> peer_hash_order_;
};

}  // namespace firmdb::connect::mqtt
