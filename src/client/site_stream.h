// One subscription to a site. It merges the streams of the site's shards in order of arrival, and
// numbers the records consecutively: the first shard's own number plus the count of the records
// that the others have contributed. A subscription that resumes at a position therefore continues
// the numbers of the one that reached it.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/cursor_positions.h"
#include "client/shard_stream.h"

namespace firmdb::client {

/// A StreamHandler with the record type erased.
struct StreamSink {
  /// Calls `take_sequence` once if it delivers the record, which is from `shard`.
  std::function<DeliveryStatus(ShardId shard, ByteView record,
                               absl::FunctionRef<std::uint64_t()> take_sequence)>
      deliver_record;
  std::function<void(std::uint64_t, std::uint64_t)> on_gap;
  std::function<void(std::uint64_t)> on_live;
  std::function<void()> on_silence;
  std::function<void(const Error&)> on_error;
  std::function<void(const StreamPosition&)> on_position;
  /// Set with a cursor at several shards. SiteStream::handle_confirmation() must follow.
  std::function<void(const StreamPosition&)> confirm_cursor{};
};

class SiteStream final : public ShardStreamListener {
 public:
  /// `start_position` is empty or has an entry for each shard. `cursor` is null unless
  /// `subscription` has a cursor and the site has several shards.
  SiteStream(Context& context, SiteId site, const protocol::Subscribe& subscription,
             const StreamPosition& start_position, std::shared_ptr<CursorPositions> cursor,
             StreamSink sink);
  SiteStream(const SiteStream&) = delete;
  SiteStream& operator=(const SiteStream&) = delete;

  /// Returns nullptr if `shard` is of another site.
  ShardStream* find_shard_stream(ShardId shard);
  /// The shards have answered StreamSink::confirm_cursor().
  void handle_confirmation();
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_time() const;

  /// Both are safe inside the sink's functions. The owner destroys a stream that has ended.
  void cancel();
  void fail(Error error) override;
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  [[nodiscard]] bool has_started() const override { return has_started_; }
  DeliveryStatus deliver_record(ShardIndex index, std::uint64_t sequence, ByteView record) override;
  void handle_gap(ShardIndex index, std::uint64_t first_sequence,
                  std::uint64_t missed_count) override;
  void handle_live(ShardIndex index, std::uint64_t next_sequence, std::uint64_t origin,
                   CursorOpening opening) override;
  void handle_silence(ShardIndex index) override;

  /// Reports that the stream is live, if every shard is.
  void report_live();
  /// Numbers the stream, once every shard has reported its position.
  void start_stream();
  /// Gives a number to each record of the shard `index` before `end_sequence`.
  void advance_position(ShardIndex index, std::uint64_t end_sequence);

  Context& context_;
  SiteId site_;
  StreamSink sink_;
  std::shared_ptr<CursorPositions> cursor_;
  /// The shards have read the start from their stored cursors.
  bool starts_at_cursor_;
  /// The start is a sequence number, which is the first shard's only while the others are empty.
  bool starts_at_sequence_;
  std::shared_ptr<MergeOrder> order_;
  std::vector<ShardStream> shard_streams_;
  StreamPosition position_;
  std::uint64_t next_sequence_ = 0;
  /// By shard index.
  std::vector<bool> is_live_;
  /// The site has been restored, or only some of its shards had the cursor.
  bool has_restore_gap_ = false;
  /// The shards at which this subscription has created the cursor.
  std::size_t created_count_ = 0;
  bool is_confirming_ = false;
  bool has_reported_silence_ = false;
  bool has_started_ = false;
  bool has_ended_ = false;
};

}  // namespace firmdb::client
