// One subscription to one shard. It turns batches that may be lost, duplicated or reordered into a
// sequence of records that has each one once and in order.
#pragma once

#include <map>

#include "client/context.h"

namespace firmdb::client {

enum class DeliveryStatus : std::uint8_t {
  kDelivered,
  /// The record cannot be interpreted yet and must be offered again.
  kRetryLater,
  kMalformed,
};

/// What a shard has said about a cursor when the subscription opened it.
struct CursorOpening {
  /// The cursor was created after a restore and has no acknowledgement yet.
  bool has_restore_gap = false;
  /// A protocol::CursorState.
  std::uint64_t state = protocol::CursorState::kConfirmed;
};

/// Receives the events of the streams of a site's shards, with each shard's own sequence numbers.
class ShardStreamListener {
 public:
  virtual ~ShardStreamListener() = default;

  /// While this is false, the streams defer their records and gaps.
  [[nodiscard]] virtual bool has_started() const = 0;
  virtual DeliveryStatus deliver_record(ShardIndex index, std::uint64_t sequence,
                                        ByteView record) = 0;
  virtual void handle_gap(ShardIndex index, std::uint64_t first_sequence,
                          std::uint64_t missed_count) = 0;
  /// Only the first call has the `opening`.
  virtual void handle_live(ShardIndex index, std::uint64_t next_sequence, std::uint64_t origin,
                           CursorOpening opening) = 0;
  virtual void handle_silence(ShardIndex index) = 0;
  /// Must cancel the stream.
  virtual void fail(Error error) = 0;
};

class ShardStream {
 public:
  ShardStream(Context& context, ShardId shard, protocol::Subscribe subscription,
              ShardStreamListener& listener);

  void handle_batch(const protocol::StreamBatch& batch);
  /// Subscribes if the shard's leader has changed.
  void resubscribe();
  /// Fails if the stream has a position.
  void handle_history_loss();
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_time() const;

  /// Safe inside the listener's functions.
  void cancel();
  /// Empty once the shard has reported the cursor's position.
  [[nodiscard]] std::string get_unresolved_cursor() const {
    return subscription_.is_cursor_open ? "" : subscription_.cursor;
  }

 private:
  template <typename Message>
  bool send_message(const Message& message);
  void send_subscription();
  /// Returns false if delivery stopped before the end of `batch`.
  bool deliver_batch(const protocol::StreamBatch& batch);
  bool deliver_buffered_batches();
  void buffer_batch(const protocol::StreamBatch& batch);

  Context& context_;
  ShardId shard_;
  /// Its start_sequence is the next record to deliver, once the shard has resolved its cursor.
  protocol::Subscribe subscription_;
  ShardStreamListener& listener_;
  /// Encoded batches beyond a hole or with a record that the listener has deferred, by the first
  /// sequence number that each accounts for.
  std::map<std::uint64_t, Bytes> buffered_batches_;
  std::size_t buffered_bytes_ = 0;
  Epoch subscribed_epoch_ = 0;
  MonotonicTime resubscribe_time_;
  /// When to offer a deferred record again; MonotonicTime::max() if there is none.
  MonotonicTime retry_time_ = MonotonicTime::max();
  /// MonotonicTime::max() once silence has been reported.
  MonotonicTime silence_time_;
  /// Reported once the stream is live.
  CursorOpening opening_;
  bool is_live_ = false;
  bool has_ended_ = false;
};

}  // namespace firmdb::client
