// One checkpoint file (docs/formats/checkpoint.md). All functions block, and throw on I/O errors.
#pragma once

#include "replication/log_store.h"
#include "storage/frame.h"
#include "storage/read_cursor.h"

namespace firmdb::storage {

struct CheckpointHeader {
  static constexpr std::uint64_t kMagic = 0x504B435F4D524946;  // "FIRM_CKP"

  std::uint32_t version = kFileVersion;
  std::uint64_t salt = 0;
  replication::CheckpointInfo info;
};

struct CheckpointFile {
  std::filesystem::path path;
  CheckpointHeader header;
  /// The offset of each chunk, then the end of the last one.
  std::vector<std::uint64_t> chunk_offsets{kBlockBytes};
};

/// Overwrites a file. The header is written last, so an interrupted checkpoint is never valid.
class CheckpointWriter {
 public:
  /// `info` has no chunks yet.
  CheckpointWriter(const std::filesystem::path& path, const replication::CheckpointInfo& info);

  void write_chunk(ByteView chunk);
  CheckpointFile finish_file();

 private:
  File file_;
  CheckpointFile checkpoint_;
  AlignedBuffer blocks_;
};

/// Returns nullopt unless `block` starts with a valid header. Its configuration may be unknown.
std::optional<CheckpointHeader> parse_checkpoint_header(ByteView block);
/// Reads the whole file. Returns nullopt if its header or any chunk is not valid.
std::optional<CheckpointFile> verify_checkpoint(const std::filesystem::path& path);
/// Reads the chunk at `first_chunk_index` and some that follow, up to the first invalid one.
ItemBatch load_chunks(const CheckpointFile& checkpoint, std::uint64_t first_chunk_index);

}  // namespace firmdb::storage
