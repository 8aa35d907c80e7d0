#include "sim/seed_runner.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace firmdb::sim {
namespace {

constexpr std::size_t kMaxReportBytes = std::size_t{128} << 10U;
constexpr std::size_t kMaxReportedViolations = 20;
constexpr std::size_t kMaxDescriptionBytes = 2'000;

/// A SimulationResult in a form that base/codec.h encodes.
struct Report {
  struct Counter {
    std::string name;
    std::uint64_t count = 0;
  };

  std::vector<Violation> violations;
  std::vector<Counter> counters;
  std::uint64_t trace_hash = 0;
};

Bytes encode_result(SimulationResult result) {
  Report report{std::move(result.violations), {}, result.trace_hash};
  report.violations.resize(std::min(report.violations.size(), kMaxReportedViolations));
  for (Violation& violation : report.violations) {
    violation.description.resize(std::min(violation.description.size(), kMaxDescriptionBytes));
  }
  for (const auto& [name, count] : result.counters) {
    report.counters.push_back({name, count});
  }
  return encode_bytes(report);
}

SimulationResult decode_result(ByteView bytes) {
  std::optional report = decode_bytes<Report>(bytes);
  FIRMDB_ASSERT(report);
  SimulationResult result{std::move(report->violations), {}, report->trace_hash};
  for (const Report::Counter& counter : report->counters) {
    result.counters[counter.name] = counter.count;
  }
  return result;
}

/// A child process that runs every job_count-th seed and sends one report for each.
struct Worker {
  pid_t pid = 0;
  int socket = -1;
  std::uint64_t current_seed = 0;
};

[[noreturn]] void run_worker(const SeedRunnerOptions& options, std::uint64_t seed, int socket) {
  for (; seed <= options.seeds.last; seed += options.job_count) {
    const itimerval timer{.it_value = {.tv_sec = options.cpu_timeout.count()}};
    setitimer(ITIMER_VIRTUAL, &timer, nullptr);
    const Bytes report = encode_result(options.run_seed(seed));
    std::fflush(stdout);
    FIRMDB_ASSERT(send(socket, report.data(), report.size(), 0) == std::ssize(report));
  }
  _exit(0);
}

Worker start_worker(const SeedRunnerOptions& options, std::uint64_t seed) {
  std::array<int, 2> sockets{};
  FIRMDB_ASSERT(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()) == 0);
  std::fflush(stdout);
  const pid_t pid = fork();
  FIRMDB_ASSERT(pid >= 0);
  close(sockets[pid == 0 ? 0 : 1]);
  if (pid == 0) {
    run_worker(options, seed, sockets[1]);
  }
  return {pid, sockets[0], seed};
}

/// Returns how the worker ended.
std::string reap_worker(const Worker& worker) {
  int status = 0;
  waitpid(worker.pid, &status, 0);
  close(worker.socket);
  return WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                             : fmt::format("exit status {}", WEXITSTATUS(status));
}

/// Returns the result of the worker's current seed, and moves on to its next one.
SimulationResult receive_result(const SeedRunnerOptions& options, Worker& worker) {
  Bytes buffer(kMaxReportBytes, '\0');
  const ssize_t size = recv(worker.socket, buffer.data(), buffer.size(), 0);
  worker.current_seed += options.job_count;
  if (size > 0) {
    return decode_result(ByteView(buffer).substr(0, size));
  }
  const Violation crash{"crash", reap_worker(worker)};
  worker = start_worker(options, worker.current_seed);
  return {{crash}};
}

}  // namespace

std::optional<SeedRange> parse_seed_range(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), "..");
  std::int64_t first = 0;
  std::int64_t last = 0;
  if (parts.size() > 2 || !absl::SimpleAtoi(parts.front(), &first) ||
      !absl::SimpleAtoi(parts.back(), &last) || first < 0 || first > last) {
    return std::nullopt;
  }
  return SeedRange{static_cast<std::uint64_t>(first), static_cast<std::uint64_t>(last)};
}

void run_seeds(const SeedRunnerOptions& options) {
  std::uint64_t remaining_count = options.seeds.last - options.seeds.first + 1;
  std::vector<Worker> workers;
  while (workers.size() < std::min<std::uint64_t>(options.job_count, remaining_count)) {
    workers.push_back(start_worker(options, options.seeds.first + workers.size()));
  }
  std::vector<pollfd> sockets(workers.size());
  while (remaining_count > 0) {
    std::ranges::transform(workers, sockets.begin(), [&](const Worker& worker) {
      return pollfd{worker.current_seed <= options.seeds.last ? worker.socket : -1, POLLIN};
    });
    poll(sockets.data(), sockets.size(), -1);
    for (std::size_t index = 0; index < workers.size() && remaining_count > 0; ++index) {
      if (sockets[index].revents != 0) {
        const std::uint64_t seed = workers[index].current_seed;
        const SimulationResult result = receive_result(options, workers[index]);
        remaining_count = options.on_result(seed, result) ? remaining_count - 1 : 0;
      }
    }
  }
  for (const Worker& worker : workers) {
    kill(worker.pid, SIGKILL);
    reap_worker(worker);
  }
}

}  // namespace firmdb::sim
