// Metrics of the parts of a node that are outside its shard.
#pragma once

#include <vector>

#include "net/endpoint.h"
#include "protocol/client_messages.h"
#include "storage/file_log_store.h"

namespace firmdb::server {

/// Appends the process, transport and storage metrics. Call it on the endpoint's loop thread.
void append_runtime_metrics(const net::Endpoint& endpoint, const storage::FileLogStore& log_store,
                            std::vector<protocol::Metric>& metrics);

}  // namespace firmdb::server
