// A node's structured log: one JSON object per line. Thread-safe.
#pragma once

#include <spdlog/fwd.h>
#include <nlohmann/json.hpp>

#include <memory>
#include <string_view>

#include "base/actor.h"

namespace spdlog::details {
class thread_pool;  // NOLINT(readability-identifier-naming)
}  // namespace spdlog::details

namespace firmdb::server {

/// A thread of its own writes the records. If the sink blocks, the oldest queued ones are dropped,
/// so a caller never waits for it. The destructor writes the queued records.
class NodeLog {
 public:
  /// A JSON object, or null for none.
  using Fields = nlohmann::ordered_json;

  NodeLog(NodeId node, std::shared_ptr<spdlog::sinks::sink> sink);
  NodeLog(const NodeLog&) = delete;
  NodeLog& operator=(const NodeLog&) = delete;
  ~NodeLog();

  void write_info(std::string_view event, const Fields& fields = {}) const;
  void write_warning(std::string_view event, const Fields& fields = {}) const;
  void write_error(std::string_view event, const Fields& fields = {}) const;

 private:
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace firmdb::server
