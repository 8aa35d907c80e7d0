// The backup file (docs/formats/backup.md). Not thread-safe. Failures throw std::runtime_error.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>

#include "base/bytes.h"
#include "base/shard_id.h"
#include "firmdb/client_types.h"
#include "program/catalog.h"

namespace firmdb::backup {

// The field order of these structs is part of the format.

struct BackupHeader {
  SiteId site_count = 0;
  Timestamp timestamp{};
  CatalogSnapshot catalog;
  /// Version 1 lacks these. It has a disarmed rule as disabled.
  std::vector<std::uint32_t> disarmed_rules;
  std::vector<SiteId> skipped_sites;
  /// The greatest of each SnapshotState time at the snapshot. 0 if it is unknown.
  WallTime site_time;
  WallTime steady_time;
  /// Those of sites that are saved in part. Version 2 lacks the list.
  std::vector<ShardId> skipped_shards;
  /// The incarnation of site 0, which identifies the cluster. 0 before version 3.
  std::uint32_t cluster_incarnation = 0;
  /// The rest is from version 4 on. The clusters that began with data format 2 share an
  /// incarnation.
  std::string cluster_name;
  /// The latest change of each rule that was ever armed or disarmed.
  std::vector<SnapshotState::ArmingChange> arming_changes;
  bool has_sensors_and_ledgers = false;
  /// A shard had cluster version 7, so the sensors are those of program::make_unknown_sample().
  bool lacks_sensor_values = false;
};

/// Returns the tables of `catalog`, without its other definitions.
std::shared_ptr<const program::Catalog> compile_tables(const CatalogSnapshot& catalog);

/// Returns what the backup lacks of its cluster.
std::vector<std::string> list_warnings(const BackupHeader& header);

/// Rows of one site.
struct RowBatch {
  std::string table;
  std::vector<Row> rows;
};

/// Returns the row of protocol::RestoreEpisodes for the stored `sample` of a sensor of `table`.
Row make_sensor_row(const program::Table& table, const Row& sample);

/// Writes a temporary file, which the destructor deletes unless commit_file() has renamed it.
class BackupWriter {
 public:
  /// If `path` is a symbolic link, the file replaces its target.
  BackupWriter(const std::filesystem::path& path, const BackupHeader& header);
  ~BackupWriter();

  void write_batch(const RowBatch& batch);
  /// Makes the file durable under its final name, replacing any existing one.
  void commit_file();

 private:
  void write_frame(ByteView payload);

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  std::ofstream stream_;
  std::uint64_t frame_count_ = 0;
};

class BackupReader {
 public:
  /// `stream` must outlive the reader.
  explicit BackupReader(std::istream& stream);

  [[nodiscard]] const BackupHeader& get_header() const { return header_; }
  /// Returns nullopt at the end of a complete backup.
  std::optional<RowBatch> read_batch();

 private:
  /// The payload is valid until the next call.
  ByteView read_frame();
  template <typename Record>
  Record decode_record(ByteView payload) const;

  std::istream& stream_;
  Bytes frame_;
  std::uint64_t frame_count_ = 0;
  BackupHeader header_;
};

}  // namespace firmdb::backup
