#include "server/node_log.h"

#include <spdlog/async.h>

#include "config/cluster_config.h"

namespace firmdb::server {
namespace {

constexpr std::size_t kMaxQueuedRecords = 512;

/// Returns the members of the JSON object, without its braces.
std::string format_members(std::string_view event, const NodeLog::Fields& fields) {
  NodeLog::Fields record = {{"event", event}};
  if (!fields.is_null()) {
    record.update(fields);
  }
  const std::string text = record.dump(-1, ' ', false, NodeLog::Fields::error_handler_t::replace);
  return text.substr(1, text.size() - 2);
}

}  // namespace

NodeLog::NodeLog(NodeId node, std::shared_ptr<spdlog::sinks::sink> sink)
    : thread_pool_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedRecords, 1)),
      logger_(std::make_shared<spdlog::async_logger>(
          config::format_node(node), std::move(sink), thread_pool_,
          spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":"%n",%v})",
                       spdlog::pattern_time_type::utc);
}

NodeLog::~NodeLog() {
  // Joins the thread first, so that it never frees `logger_`. ThreadSanitizer cannot see the
  // reference counts inside libspdlog and would report a race.
  thread_pool_.reset();
}

void NodeLog::write_info(std::string_view event, const Fields& fields) const {
  logger_->info(format_members(event, fields));
}

void NodeLog::write_warning(std::string_view event, const Fields& fields) const {
  logger_->warn(format_members(event, fields));
}

void NodeLog::write_error(std::string_view event, const Fields& fields) const {
  logger_->error(format_members(event, fields));
}

}  // namespace firmdb::server
