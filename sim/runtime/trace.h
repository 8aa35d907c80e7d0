// A hash of everything that happens in a simulation, and optionally a readable log of it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "sim/runtime/scheduler.h"

namespace firmdb::sim {

/// Formats `time` as milliseconds since kStartTime.
std::string format_time(WallTime time);

class Trace {
 public:
  /// If `is_printing`, events are written to standard output.
  Trace(const Scheduler& scheduler, bool is_printing)
      : scheduler_(scheduler), is_printing_(is_printing) {}

  /// Adds a delivered message and the current time to the hash.
  void record_message(ByteView message);

  template <typename... Arguments>
  void print_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_printing_) {
      fmt::print("{} {}\n", format_time(scheduler_.get_time()),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  [[nodiscard]] bool is_printing() const { return is_printing_; }
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

 private:
  const Scheduler& scheduler_;
  bool is_printing_;
  std::uint64_t hash_ = 0;
};

}  // namespace firmdb::sim
