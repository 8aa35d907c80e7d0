#include "server/runtime_metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "net/cpu_saturation.h"

namespace firmdb::server {
namespace {

using net::EndpointCounters;

struct TransportMetric {
  std::string_view name;
  std::uint64_t EndpointCounters::* counter;
};

constexpr auto kTransportMetrics = std::to_array<TransportMetric>({
    {"messages_sent_total", &EndpointCounters::messages_sent},
    {"messages_received_total", &EndpointCounters::messages_received},
    {"messages_dropped_total", &EndpointCounters::messages_dropped},
    {"messages_expired_total", &EndpointCounters::messages_expired},
    {"datagrams_sent_total", &EndpointCounters::datagrams_sent},
    {"datagrams_received_total", &EndpointCounters::datagrams_received},
    {"datagrams_rejected_total", &EndpointCounters::datagrams_rejected},
    {"datagrams_duplicated_total", &EndpointCounters::datagrams_duplicated},
    {"datagrams_dropped_by_kernel_total", &EndpointCounters::datagrams_dropped_by_kernel},
    {"datagrams_dropped_by_emulation_total", &EndpointCounters::datagrams_dropped_by_emulation},
    {"send_errors_total", &EndpointCounters::send_errors},
    {"send_buffer_overflows_total", &EndpointCounters::send_buffer_overflows},
    {"bytes_sent_total", &EndpointCounters::bytes_sent},
    {"bytes_received_total", &EndpointCounters::bytes_received},
    {"mtu_black_holes_total", &EndpointCounters::mtu_black_holes},
    {"retransmissions_total", &EndpointCounters::retransmissions},
    {"handshakes_completed_total", &EndpointCounters::handshakes_completed},
    {"handshakes_failed_total", &EndpointCounters::handshakes_failed},
    {"key_renewals_total", &EndpointCounters::key_renewals},
    {"wakeups_total", &EndpointCounters::wakeups},
    {"sessions", &EndpointCounters::session_count},
    {"clients", &EndpointCounters::client_count},
});

double to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

std::int64_t read_resident_bytes() {
  std::int64_t total_pages = 0;
  std::int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * ::sysconf(_SC_PAGESIZE);
}

/// Prometheus uses seconds, and the suffix _total for a value that only increases.
protocol::Metric make_storage_metric(std::string_view counter_name, std::uint64_t value) {
  std::string name = fmt::format("firmdb_storage_{}", counter_name);
  const bool is_time =
      absl::StrReplaceAll({{"_total_us", "_seconds_total"}, {"_max_us", "_max_seconds"}}, &name) >
      0;
  return {.name = is_time ? name : name + "_total",
          .value = static_cast<double>(value) / (is_time ? 1e6 : 1)};
}

}  // namespace

void append_runtime_metrics(const net::Endpoint& endpoint, const storage::FileLogStore& log_store,
                            std::vector<protocol::Metric>& metrics) {
  const auto add_metric = [&](std::string_view name, auto value) {
    metrics.push_back({.name = std::string(name), .value = static_cast<double>(value)});
  };
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  add_metric("process_cpu_seconds_total", to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime));
  add_metric("process_resident_memory_bytes", read_resident_bytes());
  add_metric("process_written_bytes_total", usage.ru_oublock * S_BLKSIZE);
  add_metric("process_page_faults_total", usage.ru_minflt + usage.ru_majflt);
  add_metric("process_preemptions_total", usage.ru_nivcsw);
  for (const auto& [name, counter] : kTransportMetrics) {
    add_metric(fmt::format("firmdb_transport_{}", name), endpoint.get_counters().*counter);
  }
  const EndpointCounters& counters = endpoint.get_counters();
  const auto add_loop_time = [&](std::string_view name, auto time_us) {
    add_metric(fmt::format("firmdb_loop_{}_seconds_total", name),
               static_cast<double>(time_us) / 1e6);
  };
  add_loop_time("computing", counters.computing_us);
  add_loop_time("sending", counters.sending_us);
  add_loop_time("waiting", counters.waiting_us);
  add_loop_time("late", counters.late_us);
  ::getrusage(RUSAGE_THREAD, &usage);
  add_metric("firmdb_loop_cpu_seconds_total",
             to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime));
  add_loop_time("cpu_wait", net::read_cpu_wait_time().count());
  for (const auto& [name, value] : log_store.get_counters()) {
    metrics.push_back(make_storage_metric(name, value));
  }
  add_metric(protocol::kWallClockMetric,
             std::chrono::duration<double>(endpoint.read_clocks().wall.time_since_epoch()).count());
}

}  // namespace firmdb::server
