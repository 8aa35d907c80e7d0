// Reads an outcome or change stream from an application thread, with bounded memory.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "firmdb/client.h"

namespace firmdb {

template <typename Record>
struct StreamRecord {
  std::uint64_t sequence = 0;
  Record record;
  /// For Client::acknowledge_position(). Empty at a site with one shard.
  StreamPosition position{};
};
struct StreamGap {
  std::uint64_t first_sequence = 0;
  std::uint64_t missed_count = 0;
  /// As in StreamRecord.
  StreamPosition position{};
};
struct StreamLive {
  std::uint64_t next_sequence = 0;
};
struct StreamSilence {};

/// `Record` is Outcome or Change. While kMaxQueuedEvents are unread the subscription is suspended,
/// so a slow reader loses only what the site stops retaining, and then receives a StreamGap.
/// Not thread-safe. The client must outlive it.
template <typename Record>
class StreamReader {
 public:
  /// One for each function of StreamHandler but on_position().
  using Event = std::variant<StreamRecord<Record>, StreamGap, StreamLive, StreamSilence, Error>;
  static constexpr std::size_t kMaxQueuedEvents = 16'384;

  explicit StreamReader(Client& client, const StreamOptions& options = {})
      : client_(client), options_(options) {
    start_subscription();
  }
  StreamReader(const StreamReader&) = delete;
  StreamReader& operator=(const StreamReader&) = delete;
  ~StreamReader() { client_.cancel_stream(*queue_->stream); }

  /// Returns nullopt if no event arrives within `timeout`.
  std::optional<Event> read_event(Duration timeout) {
    if (events_.empty()) {
      take_events(timeout);
    }
    if (events_.empty()) {
      return std::nullopt;
    }
    std::optional<Event> event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

 private:
  /// Shared with the handler of one subscription.
  struct Queue {
    Client* client = nullptr;
    std::mutex mutex;
    std::condition_variable has_events;
    std::deque<Event> events;
    std::optional<StreamId> stream;
    /// After the last queued event. Only the I/O thread uses it until `is_suspended` is set.
    StreamPosition position;
    bool is_suspended = false;

    [[nodiscard]] StreamPosition copy_position() const {
      return position.size() > 1 ? position : StreamPosition();
    }

    void push_event(Event&& event) {
      const std::lock_guard lock(mutex);
      if (is_suspended) {
        return;
      }
      events.push_back(std::move(event));
      is_suspended = events.size() >= kMaxQueuedEvents;
      if (is_suspended && stream) {
        client->cancel_stream(*stream);
      }
      has_events.notify_one();
    }
  };

  void take_events(Duration timeout) {
    std::unique_lock lock(queue_->mutex);
    queue_->has_events.wait_for(lock, timeout, [&] { return !queue_->events.empty(); });
    events_.swap(queue_->events);
    if (queue_->is_suspended) {
      if (!queue_->position.empty()) {
        options_.start_position = queue_->position;
      }
      lock.unlock();
      client_.cancel_stream(*queue_->stream);
      start_subscription();
    }
  }

  void start_subscription() {
    const auto queue = queue_ = std::make_shared<Queue>();
    queue->client = &client_;
    StreamHandler<Record> handler{
        [queue](std::uint64_t sequence, Record&& record) {
          queue->push_event(
              StreamRecord<Record>{sequence, std::move(record), queue->copy_position()});
        },
        [queue](std::uint64_t first, std::uint64_t count) {
          queue->push_event(StreamGap{first, count, queue->copy_position()});
        },
        [queue](std::uint64_t next) { queue->push_event(StreamLive{next}); },
        [queue] { queue->push_event(StreamSilence{}); },
        [queue](const Error& error) { queue->push_event(error); },
        [queue](const StreamPosition& position) {
          if (!queue->is_suspended) {
            queue->position = position;
          }
        }};
    const std::lock_guard lock(queue->mutex);
    if constexpr (std::is_same_v<Record, Outcome>) {
      queue->stream = client_.follow_outcomes(options_, std::move(handler));
    } else {
      queue->stream = client_.follow_changes(options_, std::move(handler));
    }
  }

  Client& client_;
  StreamOptions options_;
  std::shared_ptr<Queue> queue_;
  /// Taken from the queue, so reading them needs no lock.
  std::deque<Event> events_;
};

}  // namespace firmdb
