// The [engine], [replication] and [process] tables of the cluster file.
#pragma once

#include <string>

#include "config/cluster_config.h"

namespace firmdb::config {

class TomlTable;

/// These throw ConfigError.
EngineOptions read_engine_options(TomlTable& table);
replication::ReplicaOptions read_replica_options(TomlTable& table);
ProcessOptions read_process_options(TomlTable& table);

/// These return the keys whose value is not the default, as TOML text.
std::string format_engine_options(const EngineOptions& options);
std::string format_replica_options(const replication::ReplicaOptions& options);
std::string format_process_options(const ProcessOptions& options);

}  // namespace firmdb::config
