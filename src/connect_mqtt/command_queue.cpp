#include "connect_mqtt/command_queue.h"

#include <absl/hash/hash.h>
#include <fmt/format.h>
#include <mosquitto.h>

#include "base/milliseconds.h"

namespace firmdb::connect::mqtt {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxPeerHashes = 65'536;

std::size_t hash_message(const Message& message) {
  return absl::HashOf(message.topic, message.payload);
}

std::string format_json(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

bool has_columns(const program::Table& table, const std::vector<program::Column>& columns) {
  return table.columns.size() >= columns.size() &&
         std::equal(columns.begin(), columns.end(), table.columns.begin(),
                    [](const program::Column& left, const program::Column& right) {
                      return left.name == right.name && left.type == right.type;
                    });
}

}  // namespace

const CommandMapping* CommandQueue::find_command(const Change& change) const {
  const auto command = std::ranges::find_if(mapping_.commands, [&](const CommandMapping& each) {
    return each.table->name == change.table;
  });
  return command == mapping_.commands.end() || change.is_delete ? nullptr : &*command;
}

void CommandQueue::add_change(std::uint64_t sequence, const Change& change,
                              const program::Table* table, WallTime now,
                              std::optional<std::uint64_t> shard_sequence) {
  last_sequence_ = sequence;
  first_sequence_ = std::min(first_sequence_, sequence);
  const CommandMapping* command = find_command(change);
  if (command == nullptr) {
    return;
  }
  Entry& entry = entries_[sequence];
  entry.message.payload =
      format_json(make_command_object(*command, site_, shard_sequence.value_or(sequence), change));
  entry.deadline = change.deadline + command->grace;
  entry.send_time = now + std::clamp((entry.deadline - now) / 2, Duration(), standby_delay_);
  try {
    if (table != nullptr && !has_columns(*table, command->table->columns)) {
      throw MessageError("the table was replaced by one with other columns; restart the connector");
    }
    if (table != nullptr && table->is_sharded() && !command->table->is_sharded()) {
      throw MessageError(
          "the table was replaced by one with a shard_column; restart the connector");
    }
    entry.message.topic = make_command_topic(*command, change.row);
    unsent_commands_.insert(sequence);
    // Commands keep their order, so the earlier ones must be due by then too.
    for (auto earlier = std::next(unsent_commands_.rbegin());
         earlier != unsent_commands_.rend() && entries_.at(*earlier).send_time > entry.send_time;
         ++earlier) {
      entries_.at(*earlier).send_time = entry.send_time;
    }
  } catch (const MessageError& error) {
    report_command(sequence, "invalid", error.what());
  }
}

void CommandQueue::add_gap(std::uint64_t first_sequence, std::uint64_t missed_count) {
  last_sequence_ = first_sequence + missed_count - 1;
  first_sequence_ = std::min(first_sequence_, first_sequence);
  queue_report(first_sequence, "gap",
               {{"site", site_},
                {"sequence", std::to_string(first_sequence)},
                {"missed_count", missed_count},
                {"detail", "the site no longer retains these changes"}});
}

void CommandQueue::handle_peer_message(const Message& message) {
  if (peer_hashes_.insert(hash_message(message)).second) {
    peer_hash_order_.push_back(hash_message(message));
  }
  if (peer_hash_order_.size() > kMaxPeerHashes) {
    peer_hashes_.erase(peer_hash_order_.front());
    peer_hash_order_.pop_front();
  }
}

void CommandQueue::expire_commands(WallTime now) {
  while (!unsent_commands_.empty()) {
    const std::uint64_t sequence = *unsent_commands_.begin();
    const Entry& entry = entries_.at(sequence);
    if (peer_hashes_.contains(hash_message(entry.message))) {
      ++metrics_.get_counter("commands_total", "result", "sent_by_peer");
      entries_.erase(sequence);
    } else if (now >= entry.deadline) {
      report_command(
          sequence, "expired",
          fmt::format("{} ms after the deadline", Milliseconds(now - entry.deadline).count()));
    } else {
      return;
    }
    unsent_commands_.erase(sequence);
  }
}

std::optional<CommandQueue::Publication> CommandQueue::take_publication(WallTime now) {
  expire_commands(now);
  if (const std::optional<WallTime> send_time = get_next_send_time();
      send_time && (standby_delay_ == Duration() || *send_time <= now)) {
    const std::uint64_t sequence = unsent_commands_.extract(unsent_commands_.begin()).value();
    const Entry& entry = entries_.at(sequence);
    return Publication{sequence, entry.message, entry.deadline - now};
  }
  if (unsent_reports_.empty()) {
    return std::nullopt;
  }
  const std::uint64_t sequence = unsent_reports_.extract(unsent_reports_.begin()).value();
  return Publication{sequence, entries_.at(sequence).message};
}

void CommandQueue::handle_reply(std::uint64_t sequence, int reason_code) {
  const bool is_report = entries_.at(sequence).is_report;
  if (!is_report && reason_code != kPublishSuccess) {
    report_command(sequence, reason_code == kNoMatchingSubscribers ? "no_subscriber" : "refused",
                   mosquitto_reason_string(reason_code));
    return;
  }
  if (!is_report) {
    ++metrics_.get_counter("commands_total", "result", "sent");
  } else if (reason_code != kPublishSuccess && reason_code != kNoMatchingSubscribers) {
    metrics_.report_error(mapping_.report_topic, "refused", mosquitto_reason_string(reason_code));
  }
  entries_.erase(sequence);
}

void CommandQueue::requeue_publications() {
  for (const auto& [sequence, entry] : entries_) {
    (entry.is_report ? unsent_reports_ : unsent_commands_).insert(sequence);
  }
}

std::optional<WallTime> CommandQueue::get_next_send_time() const {
  if (unsent_commands_.empty()) {
    return std::nullopt;
  }
  return entries_.at(*unsent_commands_.begin()).send_time;
}

std::optional<std::uint64_t> CommandQueue::get_finished_sequence() const {
  if (entries_.empty()) {
    return last_sequence_;
  }
  const std::uint64_t first_unfinished = entries_.begin()->first;
  return first_unfinished > first_sequence_ ? std::optional(first_unfinished - 1) : std::nullopt;
}

void CommandQueue::report_command(std::uint64_t sequence, std::string_view reason,
                                  std::string_view detail) {
  Json report = Json::parse(entries_.at(sequence).message.payload);
  report["detail"] = detail;
  queue_report(sequence, reason, std::move(report));
}

void CommandQueue::queue_report(std::uint64_t sequence, std::string_view reason, Json report) {
  report["reason"] = reason;
  const Entry& entry =
      entries_[sequence] = {{mapping_.report_topic, format_json(report)}, {}, {}, true};
  unsent_reports_.insert(sequence);
  ++metrics_.get_counter("commands_total", "result", reason);
  metrics_.write_log("missed command", entry.message.payload);
}

}  // namespace firmdb::connect::mqtt
