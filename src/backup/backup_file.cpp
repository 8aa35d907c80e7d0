#include "backup/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "client/definitions.h"
#include "net/descriptor.h"
#include "program/catalog_source.h"
#include "session/sql_error.h"
#include "sql/compiler.h"
#include "storage/frame.h"

namespace firmdb::backup {
namespace {

/// "FIRMBKUP". Frame i has the salt kMagic + i, so a missing or reordered frame is invalid.
constexpr std::uint64_t kMagic = 0x50554B424D524946;
constexpr std::uint32_t kVersion = 4;
/// The header, which holds every definition, is the largest frame.
constexpr std::size_t kMaxPayloadBytes = 2 * program::kMaxRuleSetBytes;

struct HeaderOfVersion1 {
  SiteId site_count = 0;
  Timestamp timestamp{};
  CatalogSnapshot catalog;
};

void sync_path(const std::filesystem::path& path) {
  const net::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string());
  net::check_system_call(::fsync(file.get()) == 0, "sync " + path.string());
}

}  // namespace

std::shared_ptr<const program::Catalog> compile_tables(const CatalogSnapshot& catalog) {
  CatalogSnapshot tables{catalog.version, catalog.next_id};
  std::ranges::copy_if(catalog.definitions, std::back_inserter(tables.definitions),
                       [](const CatalogDefinition& definition) {
                         return definition.kind == CatalogDefinition::Kind::kTable;
                       });
  return session::get_or_throw(sql::compile_catalog(client::to_catalog_source(std::move(tables))));
}

std::vector<std::string> list_warnings(const BackupHeader& header) {
  std::vector<std::string> warnings;
  warnings.reserve(header.skipped_sites.size() + header.skipped_shards.size());
  for (const SiteId site : header.skipped_sites) {
    warnings.push_back(
        fmt::format("the backup lacks the rows and hold-offs of site {}, also those of "
                    "transactions that wrote other sites",
                    site));
  }
  for (const ShardId shard : header.skipped_shards) {
    warnings.push_back(fmt::format(
        "the backup lacks the rows{} of shard {}-{}, also those of transactions that wrote other "
        "shards",
        get_shard_index(shard) == 0 ? " and hold-offs" : "", get_site(shard),
        get_shard_index(shard)));
  }
  if (header.lacks_sensor_values) {
    warnings.emplace_back(
        "the backup precedes `firmdb upgrade finalize`, so it lacks the sensors' last values: "
        "until a loaded sensor reports, `last_known` fails and its expiry fires no rule");
  }
  return warnings;
}

Row make_sensor_row(const program::Table& table, const Row& sample) {
  return {sample.at(table.site_column), Null{}, table.name, encode_bytes(sample)};
}

BackupWriter::BackupWriter(const std::filesystem::path& path, const BackupHeader& header)
    : path_(std::filesystem::weakly_canonical(path)),
      temporary_path_(fmt::format("{}.{}.partial", path_.string(), ::getpid())) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_)) {
    throw std::runtime_error(fmt::format("{} is not a regular file", path_.string()));
  }
  // Only the owner may read it: it has every row and the password verifiers.
  net::replace_file(temporary_path_, {}, S_IRUSR | S_IWUSR);
  stream_.open(temporary_path_, std::ios::binary);
  write_frame(encode_bytes(kVersion));
  write_frame(encode_bytes(header));
}

BackupWriter::~BackupWriter() { ::unlink(temporary_path_.c_str()); }

void BackupWriter::write_batch(const RowBatch& batch) { write_frame(encode_bytes(batch)); }

void BackupWriter::commit_file() {
  write_frame({});
  sync_path(temporary_path_);
  std::filesystem::rename(temporary_path_, path_);
  sync_path(std::filesystem::absolute(path_).parent_path());
}

void BackupWriter::write_frame(ByteView payload) {
  storage::AlignedBuffer frame;
  storage::append_frame(frame, kMagic + frame_count_++, payload);
  stream_ << storage::get_view(frame) << std::flush;
  net::check_system_call(stream_.good(), "write " + temporary_path_.string());
}

template <typename Record>
Record BackupReader::decode_record(ByteView payload) const {
  std::optional<Record> record = decode_bytes<Record>(payload);
  if (!record) {
    throw std::runtime_error(fmt::format("frame {} of the backup is malformed", frame_count_ - 1));
  }
  return *std::move(record);
}

BackupReader::BackupReader(std::istream& stream) : stream_(stream) {
  const auto version = decode_record<std::uint32_t>(read_frame());
  if (version == 1) {
    auto header = decode_record<HeaderOfVersion1>(read_frame());
    header_ = {header.site_count, header.timestamp, std::move(header.catalog)};
  } else if (version >= 2 && version <= kVersion) {
    Bytes payload(read_frame());
    if (version < 3) {
      payload += encode_bytes(header_.skipped_shards) + encode_bytes(header_.cluster_incarnation);
    }
    if (version < 4) {
      payload += encode_bytes(header_.cluster_name) + encode_bytes(header_.arming_changes) +
                 encode_bytes(header_.has_sensors_and_ledgers) +
                 encode_bytes(header_.lacks_sensor_values);
    }
    header_ = decode_record<BackupHeader>(payload);
  } else {
    throw std::runtime_error(
        fmt::format("the backup has format version {}; this program reads versions 1 to {}",
                    version, kVersion));
  }
}

std::optional<RowBatch> BackupReader::read_batch() {
  if (const ByteView payload = read_frame(); !payload.empty()) {
    return decode_record<RowBatch>(payload);
  }
  if (stream_.peek() != std::istream::traits_type::eof()) {
    throw std::runtime_error("the backup has data after its last frame");
  }
  return std::nullopt;
}

ByteView BackupReader::read_frame() {
  frame_.assign(storage::kFrameHeaderBytes, '\0');
  stream_.read(frame_.data(), storage::kFrameHeaderBytes);
  const std::size_t payload_size = std::min(storage::peek_payload_size(frame_), kMaxPayloadBytes);
  frame_.resize(storage::kFrameHeaderBytes + payload_size);
  stream_.read(&frame_[storage::kFrameHeaderBytes], static_cast<std::streamsize>(payload_size));
  const std::optional<ByteView> payload = storage::parse_frame(frame_, kMagic + frame_count_);
  if (stream_ && payload) {
    ++frame_count_;
    return *payload;
  }
  if (frame_count_ == 0) {
    throw std::runtime_error("the file is not a FirmDB backup");
  }
  throw std::runtime_error(
      fmt::format("the backup is {} at frame {}", stream_ ? "corrupt" : "truncated", frame_count_));
}

}  // namespace firmdb::backup
