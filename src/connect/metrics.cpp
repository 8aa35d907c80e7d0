#include "connect/metrics.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

namespace firmdb::connect {
namespace {

constexpr auto kErrorLogInterval = std::chrono::seconds(10);
constexpr std::string_view kNamePrefix = "firmdb_connect_";

std::string make_metric_name(std::string_view name) {
  return fmt::format("{}{}", kNamePrefix, name);
}

}  // namespace

void DelayHistogram::add_delay(Duration delay) {
  const std::int64_t delay_us = std::max<std::int64_t>(delay.count(), 0);
  ++counts_.at(std::ranges::lower_bound(kBoundsUs, delay_us) - kBoundsUs.begin());
  sum_us_ += delay_us;
}

void DelayHistogram::append_samples(const std::string& name,
                                    std::vector<NodeStatus::Metric>& samples) const {
  double count = 0;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    count += static_cast<double>(counts_.at(index));
    const std::string bound =
        index < kBoundsUs.size() ? fmt::to_string(kBoundsUs.at(index) / 1e6) : "+Inf";
    samples.push_back({name + "_bucket", {{"le", bound}}, count});
  }
  samples.push_back({name + "_sum", {}, static_cast<double>(sum_us_) / 1e6});
  samples.push_back({name + "_count", {}, count});
}

Counter& Metrics::get_counter(std::string_view name, std::string_view label,
                              std::string_view value) {
  const std::lock_guard lock(mutex_);
  return counters_[{make_metric_name(name), std::string(label), std::string(value)}];
}

void Metrics::report_error(const std::string& device, std::string_view kind,
                           std::string_view message) {
  std::unique_lock lock(mutex_);
  ErrorState& state = errors_[{device, std::string(kind)}];
  const std::uint64_t count = ++state.count;
  if (const auto now = std::chrono::steady_clock::now(); now >= state.next_log_time) {
    state.next_log_time = now + kErrorLogInterval;
    lock.unlock();
    write_log(device, fmt::format("{} error {}: {}", kind, count, message));
  }
}

bool Metrics::write_log(std::string_view device, std::string_view message) const {
  std::string line = fmt::format("{}: {:.1000}", device, message);
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  return write_log_(line);
}

std::vector<NodeStatus::Metric> Metrics::list_samples() const {
  std::vector<NodeStatus::Metric> samples;
  forward_delay.append_samples(make_metric_name("forward_delay_seconds"), samples);
  acknowledgement_delay.append_samples(make_metric_name("acknowledgement_delay_seconds"), samples);
  const std::lock_guard lock(mutex_);
  for (const auto& [key, counter] : counters_) {
    const auto& [name, label, value] = key;
    samples.push_back({name, {{label, value}}, static_cast<double>(counter)});
  }
  for (const auto& [key, state] : errors_) {
    samples.push_back({make_metric_name("errors_total"),
                       {{"device", key.first}, {"kind", key.second}},
                       static_cast<double>(state.count)});
  }
  return samples;
}

std::string_view get_metric_help(std::string_view family) {
  static const std::map<std::string_view, std::string_view> kHelp = {
      {"acknowledgement_delay_seconds", "Time from the arrival of a row to the site's reply"},
      {"commands_total", "Commands that were sent, sent by a peer, or reported, by result"},
      {"errors_total", "Errors, by device and kind"},
      {"forward_delay_seconds", "Time from the arrival of a row until the client has sent it"},
      {"is_connected", "1 while a stream delivers data or a broker connection is ready"},
      {"messages_total", "Data frames and MQTT messages that were decoded, by device"},
      {"rows_total", "Published rows, by result"},
  };
  return kHelp.at(family.substr(kNamePrefix.size()));
}

}  // namespace firmdb::connect
