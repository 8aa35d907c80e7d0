// Carries the generators' partial histories to `firmdb-bench merge`, over TLS. Both ends must hold
// the administrator certificate of the cluster in `cluster_file`.
// These functions block, and throw std::runtime_error.
#pragma once

#include <filesystem>
#include <iosfwd>

#include "bench/checker/history.h"

namespace firmdb::bench {

/// `address` is "host:port".
void send_history(const checker::History& history, const std::string& address,
                  const std::filesystem::path& cluster_file);

/// Accepts partial histories until they cover every site of their workload. A connection that fails
/// is reported on `log` and otherwise ignored.
std::vector<checker::History> collect_histories(const std::string& address,
                                                const std::filesystem::path& cluster_file,
                                                std::ostream& log);

/// The same encoding in a file.
void save_history(const checker::History& history, const std::filesystem::path& path);
checker::History load_history(const std::filesystem::path& path);

}  // namespace firmdb::bench
