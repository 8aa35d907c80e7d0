#include "connect_mqtt/command_queue.h"

#include <absl/hash/hash.h>
#include <fmt/format.h>
#include <mosquitto.h>

#include <ranges>

#include "base/milliseconds.h"

namespace firmdb::connect::mqtt {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxPeerHashes = 65'536;
/// A log that nobody reads must not stop the commands, or take all memory.
constexpr std::size_t kMaxUnloggedReports = 65'536;
constexpr std::size_t kMaxRecentTopics = 32'768;
/// The client's estimate of site time moves by less without a step.
constexpr Duration kMinClockStep = std::chrono::milliseconds(20);
/// Some brokers refuse a publication by closing the connection without a reason.
constexpr int kMaxLossCount = 5;
constexpr const char* kDroppedTableDetail =
    "the table was dropped before the connector had read this command";

std::size_t hash_message(const Message& message) {
  return absl::HashOf(message.topic, message.payload);
}

std::string format_json(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Returns why the rows of `table` cannot be read as those of `command`, or nullptr.
const char* find_mismatch(const ChangedTable* table, const CommandMapping& command) {
  if (table == nullptr) {
    return kDroppedTableDetail;
  }
  if (table->id == command.table->id) {
    return nullptr;
  }
  const std::vector<program::Column>& columns = command.table->columns;
  if (table->columns.size() < columns.size() ||
      !std::equal(columns.begin(), columns.end(), table->columns.begin(),
                  [](const program::Column& left, const ResultColumn& right) {
                    return left.name == right.name && left.type == right.type;
                  })) {
    return "the table was replaced by one with other columns; restart the connector";
  }
  return table->has_shard_column && !command.table->is_sharded()
             ? "the table was replaced by one with a shard_column; restart the connector"
             : nullptr;
}

/// True if the topic has a column outside the key, as does a log of commands with a topic for each
/// device. Otherwise the rows of one topic are different devices, whose commands replace no other.
bool has_device_level(const CommandMapping& command) {
  return std::ranges::any_of(command.topic_levels, [&](const auto& level) {
    const auto* column = std::get_if<std::size_t>(&level);
    return column != nullptr && *column != command.table->site_column &&
           std::ranges::count(command.table->key_columns, *column) == 0;
  });
}

/// Names the values of `change` by its own table's columns, or else by their positions from 1.
CommandMapping make_report_mapping(const Change& change) {
  const auto table = std::make_shared<program::Table>();
  for (std::size_t index = 0; index < change.row.size(); ++index) {
    const bool has_name = change.definition && index < change.definition->columns.size();
    table->columns.push_back(
        {has_name ? change.definition->columns[index].name : std::to_string(index + 1)});
  }
  return {.table = table};
}

}  // namespace

void CommandQueue::add_change(std::uint64_t sequence, const Change& change, WallTime now,
                              std::optional<std::uint64_t> shard_sequence) {
  observe_time(now);
  skip_records(sequence);
  const auto found = std::ranges::find_if(mapping_.commands, [&](const CommandMapping& each) {
    return each.table->name == change.table;
  });
  const CommandMapping* const command = found != mapping_.commands.end() ? &*found : nullptr;
  // A dropped table has no name.
  if (change.is_delete || (command == nullptr && !change.table.empty())) {
    return;
  }
  const std::uint64_t number = shard_sequence.value_or(sequence);
  if (const char* mismatch = command != nullptr ? find_mismatch(change.definition.get(), *command)
                                                : kDroppedTableDetail;
      command == nullptr || mismatch != nullptr) {
    Json report = make_command_object(make_report_mapping(change), site_, number, change);
    report["detail"] = mismatch;
    queue_report(sequence, "invalid", std::move(report));
    return;
  }
  Entry& entry = entries_[sequence];
  entry.message.payload = format_json(make_command_object(*command, site_, number, change));
  entry.deadline = change.deadline + command->grace;
  entry.send_time = now + std::clamp((entry.deadline - now) / 2, Duration(), standby_delay_);
  try {
    entry.message.topic = make_command_topic(*command, change.row);
    if (!has_device_level(*command) || record_topic_order(entry.message.topic, change)) {
      queue_command(sequence, change.criticality);
    } else {
      report_command(
          sequence, "superseded",
          "a more critical command of its topic has committed later, and was sent first");
    }
  } catch (const MessageError& error) {
    report_command(sequence, "invalid", error.what());
  }
}

bool CommandQueue::record_topic_order(const std::string& topic, const Change& change) {
  auto& [recent, earlier] = topic_timestamps_;
  if (recent.size() >= kMaxRecentTopics) {
    earlier = std::exchange(recent, {});
  }
  recent.insert(earlier.extract(topic));
  TopicTimestamps& timestamps = recent[topic];
  Timestamp& latest = timestamps[change.criticality];
  latest = std::max(latest, change.timestamp);
  return std::none_of(timestamps.upper_bound(change.criticality), timestamps.end(),
                      [&](const auto& entry) { return entry.second > change.timestamp; });
}

void CommandQueue::observe_time(WallTime now) {
  if (const Duration step = std::exchange(last_time_, now) - now; step >= kMinClockStep) {
    for (auto& [sequence, entry] : entries_) {
      entry.deadline -= step;
      entry.send_time -= step;
    }
  }
}

void CommandQueue::queue_command(std::uint64_t sequence, Criticality criticality) {
  Entry& entry = entries_.at(sequence);
  entry.criticality = criticality;
  std::set<std::uint64_t>& topic_commands = commands_by_topic_[entry.message.topic];
  for (const std::uint64_t earlier_sequence : std::views::reverse(topic_commands)) {
    Entry& earlier = entries_.at(earlier_sequence);
    if (earlier.criticality >= criticality) {
      break;
    }
    select_queue(entry).insert(select_queue(earlier).extract(earlier_sequence));
    earlier.criticality = criticality;
  }
  topic_commands.insert(sequence);
  select_queue(entry).insert(sequence);
  // Commands keep their order, so the earlier ones must be due by then too.
  for (const std::set<std::uint64_t>& queue : unsent_commands_) {
    for (auto earlier = std::make_reverse_iterator(queue.lower_bound(sequence));
         standby_delay_ > Duration() && earlier != queue.rend() &&
         entries_.at(*earlier).send_time > entry.send_time;
         ++earlier) {
      entries_.at(*earlier).send_time = entry.send_time;
    }
  }
}

void CommandQueue::add_gap(std::uint64_t first_sequence, std::uint64_t missed_count,
                           std::optional<std::uint64_t> shard_sequence) {
  last_sequence_ = first_sequence + missed_count - 1;
  first_sequence_ = std::min(first_sequence_, first_sequence);
  queue_report(
      first_sequence, "gap",
      {{"site", site_},
       {"sequence", std::to_string(shard_sequence.value_or(first_sequence))},
       {"missed_count", missed_count},
       {"detail", "the site does not retain these changes, or the role may not read them"}});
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
  observe_time(now);
  for (const std::set<std::uint64_t>& queue : unsent_commands_) {
    while (!queue.empty()) {
      const std::uint64_t sequence = *queue.begin();
      const Entry& entry = entries_.at(sequence);
      if (peer_hashes_.contains(hash_message(entry.message))) {
        ++metrics_.get_counter("commands_total", "result", "sent_by_peer");
        remove_entry(sequence);
      } else if (now >= entry.deadline) {
        report_command(
            sequence, "expired",
            fmt::format("{} ms after the deadline", Milliseconds(now - entry.deadline).count()));
      } else {
        break;
      }
    }
  }
  write_reports();
}

std::optional<CommandQueue::Publication> CommandQueue::take_publication(WallTime now) {
  expire_commands(now);
  std::set<std::uint64_t>* next_queue = &unsent_reports_;
  for (std::set<std::uint64_t>& queue : unsent_commands_) {
    if (!queue.empty() &&
        (standby_delay_ == Duration() || entries_.at(*queue.begin()).send_time <= now)) {
      next_queue = &queue;
    }
  }
  if (next_queue->empty()) {
    return std::nullopt;
  }
  const std::uint64_t sequence = *next_queue->begin();
  const Entry& entry = entries_.at(sequence);
  if (!unanswered_.empty() &&
      (entry.is_suspect() || entries_.at(*unanswered_.begin()).is_suspect())) {
    return std::nullopt;
  }
  unanswered_.insert(next_queue->extract(sequence));
  return Publication{sequence, entry.message,
                     entry.is_report ? std::nullopt : std::optional(entry.deadline - now)};
}

void CommandQueue::handle_reply(std::uint64_t sequence, int reason_code, WallTime now) {
  const bool is_report = entries_.at(sequence).is_report;
  if (reason_code != kPublishSuccess && reason_code != kNoMatchingSubscribers) {
    refuse_entry(sequence, mosquitto_reason_string(reason_code));
  } else if (!is_report && reason_code == kNoMatchingSubscribers) {
    report_command(sequence, "no_subscriber", mosquitto_reason_string(reason_code));
  } else if (!is_report && now >= entries_.at(sequence).deadline) {
    report_command(sequence, "expired",
                   fmt::format("the broker accepted it {} ms after the deadline",
                               Milliseconds(now - entries_.at(sequence).deadline).count()));
  } else if (!remove_entry(sequence).is_report) {
    ++metrics_.get_counter("commands_total", "result", "sent");
  }
}

void CommandQueue::requeue_publications(int refusal_code) {
  const bool is_alone = unanswered_.size() == 1;
  for (const std::uint64_t sequence : std::exchange(unanswered_, {})) {
    Entry& entry = entries_.at(sequence);
    select_queue(entry).insert(sequence);
    ++entry.loss_count;
    if (refusal_code != 0 && ++entry.refusal_count > 1 && is_alone) {
      refuse_entry(sequence, mosquitto_reason_string(refusal_code));
    } else if (entry.loss_count >= kMaxLossCount && is_alone) {
      refuse_entry(sequence, fmt::format("the connection ended after each of {} publications",
                                         entry.loss_count));
    }
  }
}

std::optional<WallTime> CommandQueue::get_next_send_time() const {
  std::optional<WallTime> send_time;
  for (const std::set<std::uint64_t>& queue : unsent_commands_) {
    if (!queue.empty()) {
      send_time =
          std::min(send_time.value_or(WallTime::max()), entries_.at(*queue.begin()).send_time);
    }
  }
  return send_time;
}

std::optional<std::uint64_t> CommandQueue::get_finished_sequence() const {
  if (entries_.empty() && unlogged_reports_.empty()) {
    return last_sequence_;
  }
  const std::uint64_t first_unfinished =
      std::min(entries_.empty() ? UINT64_MAX : entries_.begin()->first,
               unlogged_reports_.empty() ? UINT64_MAX : unlogged_reports_.begin()->first);
  return first_unfinished > first_sequence_ ? std::optional(first_unfinished - 1) : std::nullopt;
}

CommandQueue::Entry CommandQueue::remove_entry(std::uint64_t sequence) {
  Entry entry = std::move(entries_.extract(sequence).mapped());
  select_queue(entry).erase(sequence);
  unanswered_.erase(sequence);
  report_count_ -= entry.is_report ? 1 : 0;
  if (const auto topic = commands_by_topic_.find(entry.message.topic);
      topic != commands_by_topic_.end() && topic->second.erase(sequence) > 0 &&
      topic->second.empty()) {
    commands_by_topic_.erase(topic);
  }
  return entry;
}

void CommandQueue::refuse_entry(std::uint64_t sequence, std::string_view detail) {
  if (entries_.at(sequence).is_report) {
    metrics_.report_error(mapping_.report_topic, "refused", detail);
    remove_entry(sequence);
  } else {
    report_command(sequence, "refused", detail);
  }
}

void CommandQueue::report_command(std::uint64_t sequence, std::string_view reason,
                                  std::string_view detail) {
  const Entry command = remove_entry(sequence);
  Json report = Json::parse(command.message.payload);
  report["detail"] = detail;
  queue_report(sequence, reason, std::move(report));
}

void CommandQueue::queue_report(std::uint64_t sequence, std::string_view reason, Json report) {
  report["reason"] = reason;
  const Entry& entry =
      entries_[sequence] = {{mapping_.report_topic, format_json(report)}, {}, {}, true};
  unsent_reports_.insert(sequence);
  ++report_count_;
  ++metrics_.get_counter("commands_total", "result", reason);
  if (unlogged_reports_.size() < kMaxUnloggedReports) {
    unlogged_reports_[sequence] = entry.message.payload;
  } else {
    metrics_.report_error("missed command", "log",
                          fmt::format("{} reports wait for the log", kMaxUnloggedReports));
  }
  write_reports();
}

void CommandQueue::write_reports() {
  while (!unlogged_reports_.empty() &&
         metrics_.write_log("missed command", unlogged_reports_.begin()->second)) {
    unlogged_reports_.erase(unlogged_reports_.begin());
  }
}

}  // namespace firmdb::connect::mqtt
