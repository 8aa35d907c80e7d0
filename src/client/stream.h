// One subscription. It turns batches that may be lost, duplicated or reordered into a sequence of
// records that has each one once and in order.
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

/// A StreamHandler with the record type erased.
struct StreamSink {
  std::function<DeliveryStatus(std::uint64_t sequence, ByteView record)> deliver_record;
  std::function<void(std::uint64_t, std::uint64_t)> on_gap;
  std::function<void(std::uint64_t)> on_live;
  std::function<void()> on_silence;
  std::function<void(const Error&)> on_error;
};

class Stream {
 public:
  Stream(Context& context, SiteId site, protocol::Subscribe subscription, StreamSink sink);

  void handle_batch(const protocol::StreamBatch& batch);
  /// Subscribes if `site` is this stream's and its leader has changed.
  void resubscribe_at(SiteId site);
  /// Fails if `site` is this stream's and the stream has a position.
  void handle_history_loss(SiteId site);
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_time() const;

  /// Both are safe inside the sink's functions. The owner destroys a stream that has ended.
  void cancel();
  void fail(Error error);
  [[nodiscard]] SiteId get_site() const { return site_; }
  /// Empty once the site has reported the cursor's position.
  [[nodiscard]] std::string get_unresolved_cursor() const {
    return subscription_.is_cursor_open ? "" : subscription_.cursor;
  }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  template <typename Message>
  bool send_message(const Message& message);
  void send_subscription();
  /// Returns false if delivery stopped before the end of `batch`.
  bool deliver_batch(const protocol::StreamBatch& batch);
  bool deliver_buffered_batches();
  void buffer_batch(const protocol::StreamBatch& batch);

  Context& context_;
  SiteId site_;
  /// Its start_sequence is the next record to deliver, once the site has resolved its cursor.
  protocol::Subscribe subscription_;
  StreamSink sink_;
  /// Encoded batches beyond a hole or with a record that the sink has deferred, by the first
  /// sequence number that each accounts for.
  std::map<std::uint64_t, Bytes> buffered_batches_;
  std::size_t buffered_bytes_ = 0;
  /// The gap before a cursor's position, which is reported once the stream is live.
  std::uint64_t initial_missed_count_ = 0;
  Epoch subscribed_epoch_ = 0;
  MonotonicTime resubscribe_time_;
  /// When to offer a deferred record again; MonotonicTime::max() if there is none.
  MonotonicTime retry_time_ = MonotonicTime::max();
  /// MonotonicTime::max() once silence has been reported.
  MonotonicTime silence_time_;
  bool is_live_ = false;
  bool has_ended_ = false;
};

}  // namespace firmdb::client
