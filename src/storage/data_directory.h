// Creation, locking and identity of a data directory.
#pragma once

#include "storage/file.h"
#include "storage/file_log_store.h"

namespace firmdb::storage {

/// Returns the locked directory. Throws std::runtime_error if another process has locked it, or if
/// it belongs to another cluster or node, or has a format or version that this build lacks.
File open_data_directory(const FileLogStoreOptions& options);

/// Throws std::runtime_error unless the directory has a format and a version of this build.
ShardId read_identity_shard(const FileLogStoreOptions& options);
/// Whether the IDENTITY file of `options.directory` names `options.cluster_name`.
bool has_cluster_name(const FileLogStoreOptions& options);

// These require the open directory.

bool has_earlier_format(const FileLogStoreOptions& options);
/// Exists from the detection of corruption until the replica has caught up.
std::filesystem::path get_discarded_directory(const FileLogStoreOptions& options);
/// Deletes `paths` or, if `is_corrupt`, creates get_discarded_directory() and moves them there.
void discard_files(const FileLogStoreOptions& options,
                   const std::vector<std::filesystem::path>& paths, bool is_corrupt);
/// Copies `file` to get_discarded_directory(), and then replaces its bytes from `offset` by zeros.
void discard_suffix(const FileLogStoreOptions& options, const std::filesystem::path& file,
                    std::size_t offset);
/// Throws std::runtime_error if `directory`, its IDENTITY or one of `paths` is deleted or moved.
void check_files_exist(const FileLogStoreOptions& options, const File& directory,
                       std::vector<std::filesystem::path> paths);
/// Durably replaces the file `target`. `format_contents` gets the path of the new file.
void replace_file(const std::filesystem::path& target,
                  const std::function<std::string(const std::filesystem::path&)>& format_contents);
/// FileLogStoreOptions::replica_count when the directory was created.
ReplicaIndex read_first_replica_count(const FileLogStoreOptions& options);
/// Returns 0 if none is stored.
replication::SiteIncarnation read_site_incarnation(const FileLogStoreOptions& options);
/// Durably stores `incarnation` and the current format version, which earlier builds refuse.
void write_identity(const FileLogStoreOptions& options, replication::SiteIncarnation incarnation);
/// Durably stores `version`, unless a higher one is stored.
void raise_accepted_version(const FileLogStoreOptions& options, ClusterVersion version);

}  // namespace firmdb::storage
