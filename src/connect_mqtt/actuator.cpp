#include "connect_mqtt/actuator.h"

#include <fmt/format.h>
#include <boost/asio/post.hpp>

#include "firmdb/blocking.h"

namespace firmdb::connect::mqtt {
namespace {

/// Each acknowledgement is one log write at the site.
constexpr auto kAcknowledgementInterval = std::chrono::milliseconds(20);
constexpr auto kFinalAcknowledgementTimeout = std::chrono::seconds(2);
constexpr auto kReopeningInterval = std::chrono::seconds(1);
/// Beyond this many, further changes wait at the site.
constexpr std::size_t kMaxPendingCommands = 16'384;
/// The same for reports, which no command waits for. About 100 MB.
constexpr std::size_t kMaxPendingReports = 131'072;

std::vector<std::string> list_peer_filters(const Mapping& mapping, Duration standby_delay) {
  std::vector<std::string> topic_filters;
  for (const CommandMapping& command : mapping.commands) {
    if (standby_delay > Duration()) {
      topic_filters.push_back(command.topic_filter);
    }
  }
  return topic_filters;
}

void check_command_tables(const Mapping& mapping, const Client& client) {
  for (const CommandMapping& command : mapping.commands) {
    if (command.table->is_sharded() && client.get_shard_count(client.get_home_site()) > 1) {
      throw std::runtime_error(fmt::format(
          "command table {} has a shard_column, so its changes at site {} have no single order "
          "that a device could check with `sequence`: create it without one",
          command.table->name, client.get_home_site()));
    }
  }
}

}  // namespace

struct Actuator::Mailbox {
  void post_task(std::function<void()> task) {
    if (const std::lock_guard lock(mutex); io_context != nullptr) {
      boost::asio::post(*io_context, std::move(task));
    }
  }

  std::mutex mutex;
  boost::asio::io_context* io_context = nullptr;
};

Actuator::Actuator(boost::asio::io_context& io_context, const Mapping& mapping,
                   Duration standby_delay, const ConnectorContext& context)
    : mapping_(mapping),
      context_(context),
      mailbox_(std::make_shared<Mailbox>()),
      queue_(mapping, context.client.get_home_site(), standby_delay, context.metrics),
      send_timer_(io_context),
      acknowledgement_timer_(io_context),
      connection_(
          io_context, "commands", mapping.broker, list_peer_filters(mapping, standby_delay),
          context.metrics,
          {.on_message =
               [this](std::size_t, const Message& message) {
                 mailbox_->post_task([this, message] { queue_.handle_peer_message(message); });
               },
           .on_reply =
               [this](std::uint64_t sequence, int reason_code) {
                 queue_.handle_reply(sequence, reason_code, context_.client.get_site_time());
                 mailbox_->post_task([this] { send_publications(); });
               },
           .on_ready = [this] { send_publications(); },
           .on_closed = [this](int refusal_code) { queue_.requeue_publications(refusal_code); }}) {
  check_command_tables(mapping, context.client);
  mailbox_->io_context = &io_context;
  follow_cursor();
  acknowledge_periodically();
}

Actuator::~Actuator() {
  {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->io_context = nullptr;
  }
  for (const std::optional<StreamId>& stream : {stream_, reopening_stream_}) {
    if (stream) {
      context_.client.cancel_stream(*stream);
    }
  }
  if (const auto position = find_unacknowledged_position()) {
    const Future<std::optional<Error>> result;
    context_.client.acknowledge_position(context_.client.get_home_site(), mapping_.cursor,
                                         *position, result.get_callback());
    std::ignore = result.is_ready(kFinalAcknowledgementTimeout);
  }
}

StreamOptions Actuator::make_stream_options() const {
  StreamOptions options{.cursor = mapping_.cursor};
  for (const CommandMapping& command : mapping_.commands) {
    options.tables.push_back(command.table->name);
  }
  return options;
}

void Actuator::follow_cursor() {
  const auto bind_handler = [this](const auto& handler) {
    return [this, handler, mailbox = mailbox_,
            number = subscription_number_](const auto&... arguments) {
      mailbox->post_task([this, handler, number, arguments...] {
        if (number == subscription_number_) {
          handler(arguments...);
        }
      });
    };
  };
  const std::string name = "cursor " + mapping_.cursor;
  StreamOptions options = make_stream_options();
  options.start_position = position_;
  next_reopening_at_ = std::chrono::steady_clock::now() + kReopeningInterval;
  stream_ = context_.client.follow_changes(
      options,
      {.on_record = bind_handler([this](std::uint64_t sequence, const Change& change) {
         handle_change(sequence, change);
       }),
       .on_gap = bind_handler([this](std::uint64_t first_sequence, std::uint64_t missed_count) {
         handle_gap(first_sequence, missed_count);
       }),
       .on_live = bind_handler([this, name](std::uint64_t next_sequence) {
         start_sequence_ = start_sequence_.value_or(next_sequence);
         context_.metrics.get_counter("is_connected", "device", name) = 1;
         context_.metrics.write_log(name, "following the site's changes");
       }),
       .on_silence = bind_handler([this, name] {
         context_.metrics.get_counter("is_connected", "device", name) = 0;
         context_.metrics.report_error(name, "connection", "the site is silent");
       }),
       .on_error = bind_handler([this](const Error& error) { handle_error(error); }),
       .on_position = bind_handler([this](const StreamPosition& position) {
         previous_position_ = std::exchange(position_, position);
       })});
}

void Actuator::handle_error(const Error& error) {
  const std::string name = "cursor " + mapping_.cursor;
  if (error.reason != Reason::kSiteUnreachable || !position_.empty()) {
    throw std::runtime_error(fmt::format("cannot follow {}: {}", name, error.message));
  }
  context_.metrics.report_error(name, "connection", error.message);
  stream_.reset();
}

// The next start would otherwise create it at the end of the stream, and skip the commands before.
void Actuator::reopen_cursor() {
  next_reopening_at_ = std::chrono::steady_clock::now() + kReopeningInterval;
  Client& client = context_.client;
  if (reopening_stream_) {
    client.cancel_stream(*reopening_stream_);
  }
  StreamOptions options = make_stream_options();
  if (position_.size() == 1) {
    const std::optional<std::uint64_t> finished = queue_.get_finished_sequence();
    options.start_sequence = finished ? *finished + 1 : start_sequence_;
  }
  const auto end_subscription = [this] {
    if (const std::optional<StreamId> stream = std::exchange(reopening_stream_, std::nullopt)) {
      context_.client.cancel_stream(*stream);
    }
  };
  reopening_stream_ = client.follow_changes(
      options, {.on_live = [mailbox = mailbox_, end_subscription](std::uint64_t) {
        mailbox->post_task(end_subscription);
      }});
}

void Actuator::handle_change(std::uint64_t sequence, const Change& change) {
  record_positions_[sequence] = position_;
  queue_.add_change(sequence, change, context_.client.get_site_time(), position_.front() - 1);
  if (queue_.get_command_count() >= kMaxPendingCommands ||
      queue_.get_report_count() >= kMaxPendingReports) {
    context_.client.cancel_stream(*std::exchange(stream_, std::nullopt));
    ++subscription_number_;
    context_.metrics.report_error(
        "cursor " + mapping_.cursor, "backlog",
        fmt::format("{} commands and {} reports wait for the broker; later ones wait at the site",
                    queue_.get_command_count(), queue_.get_report_count()));
  }
  send_publications();
}

void Actuator::handle_gap(std::uint64_t first_sequence, std::uint64_t missed_count) {
  record_positions_[first_sequence + missed_count - 1] = position_;
  // Only the first shard has commands. The gap of a restore precedes every record.
  if (!previous_position_.empty() && previous_position_ != position_ &&
      previous_position_.front() == position_.front()) {
    queue_.skip_records(first_sequence + missed_count - 1);
  } else {
    queue_.add_gap(first_sequence, missed_count, position_.front() - missed_count);
  }
  send_publications();
}

void Actuator::send_publications() {
  while (connection_.can_publish()) {
    const WallTime now = context_.client.get_site_time();
    if (const auto publication = queue_.take_publication(now)) {
      connection_.publish_message(publication->sequence, publication->message,
                                  publication->time_left);
      continue;
    }
    if (const std::optional<WallTime> send_time = queue_.get_next_send_time(); send_time > now) {
      send_timer_.expires_after(*send_time - now);
      send_timer_.async_wait([this](const boost::system::error_code& error) {
        if (!error) {
          send_publications();
        }
      });
    }
    return;
  }
}

std::optional<StreamPosition> Actuator::find_unacknowledged_position() {
  const std::optional<std::uint64_t> sequence = queue_.get_finished_sequence();
  const auto unfinished =
      sequence ? record_positions_.upper_bound(*sequence) : record_positions_.begin();
  if (unfinished == record_positions_.begin()) {
    return std::nullopt;
  }
  const StreamPosition& position =
      record_positions_.erase(record_positions_.begin(), std::prev(unfinished))->second;
  return position != acknowledged_position_ ? std::optional(position) : std::nullopt;
}

void Actuator::acknowledge_periodically() {
  // Without a broker, this logs each missed command when it expires.
  queue_.expire_commands(context_.client.get_site_time());
  const bool is_reopening_due = std::chrono::steady_clock::now() >= next_reopening_at_;
  if (!stream_ && (position_.empty() ? is_reopening_due
                                     : queue_.get_command_count() <= kMaxPendingCommands / 2 &&
                                           queue_.get_report_count() <= kMaxPendingReports / 2)) {
    follow_cursor();
  } else if (is_reopening_due && start_sequence_) {
    reopen_cursor();
  }
  send_publications();
  const std::optional<StreamPosition> position = find_unacknowledged_position();
  if (position && !std::exchange(is_acknowledging_, true)) {
    const auto handle_result = [this, position](const std::optional<Error>& error) {
      is_acknowledging_ = false;
      if (error) {
        context_.metrics.report_error("cursor " + mapping_.cursor, "acknowledgement",
                                      error->message);
      } else {
        acknowledged_position_ = *position;
      }
    };
    context_.client.acknowledge_position(
        context_.client.get_home_site(), mapping_.cursor, *position,
        [mailbox = mailbox_, handle_result](std::optional<Error>&& error) {
          mailbox->post_task(std::bind_front(handle_result, std::move(error)));
        });
  }
  acknowledgement_timer_.expires_after(kAcknowledgementInterval);
  acknowledgement_timer_.async_wait(
      [this](boost::system::error_code) { acknowledge_periodically(); });
}

}  // namespace firmdb::connect::mqtt
