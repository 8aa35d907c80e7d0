// Follows the cursor at the client's home site, sends its commands, and acknowledges them. It runs
// on the thread of its io_context, which must stop before it is destroyed.
#pragma once

#include "connect/batch_publisher.h"
#include "connect_mqtt/broker_connection.h"
#include "connect_mqtt/command_queue.h"

namespace firmdb::connect::mqtt {

class Actuator {
 public:
  /// The references must outlive the actuator. A handler on `io_context` throws std::runtime_error
  /// if the site ends the subscription.
  Actuator(boost::asio::io_context& io_context, const Mapping& mapping, Duration standby_delay,
           const ConnectorContext& context);
  /// Waits briefly for the acknowledgement of the finished commands.
  ~Actuator();

 private:
  /// Lets the client's callbacks reach the actuator while it exists.
  struct Mailbox;

  [[nodiscard]] StreamOptions make_stream_options() const;
  void follow_cursor();
  /// Creates the cursor again if somebody has dropped it.
  void reopen_cursor();
  void handle_error(const Error& error);
  void handle_change(std::uint64_t sequence, const Change& change);
  void handle_gap(std::uint64_t first_sequence, std::uint64_t missed_count);
  void send_publications();
  /// Returns the position after the finished records, unless it is acknowledged.
  std::optional<StreamPosition> find_unacknowledged_position();
  void acknowledge_periodically();

  const Mapping& mapping_;
  ConnectorContext context_;
  std::shared_ptr<Mailbox> mailbox_;
  CommandQueue queue_;
  boost::asio::steady_timer send_timer_;
  boost::asio::steady_timer acknowledgement_timer_;
  /// nullopt while too many commands are pending, or the site is being restored.
  std::optional<StreamId> stream_;
  /// The subscription of reopen_cursor(), until it has started.
  std::optional<StreamId> reopening_stream_;
  std::chrono::steady_clock::time_point next_reopening_at_;
  /// Records of an earlier subscription are ignored.
  std::uint64_t subscription_number_ = 0;
  /// After the last record; empty until the first subscription has started. Devices compare a
  /// command's number with earlier ones. Unlike the merged stream's number, the first shard's is
  /// the same in every delivery and for a standby.
  StreamPosition position_;
  StreamPosition previous_position_;
  /// Where the first subscription has started.
  std::optional<std::uint64_t> start_sequence_;
  /// The position after each record from the last finished one on, by sequence number. A merged
  /// number would be ambiguous, because each reopening merges the shards in another order.
  std::map<std::uint64_t, StreamPosition> record_positions_;
  StreamPosition acknowledged_position_;
  bool is_acknowledging_ = false;
  BrokerConnection connection_;
};

}  // namespace firmdb::connect::mqtt
