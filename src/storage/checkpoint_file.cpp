#include "storage/checkpoint_file.h"

namespace firmdb::storage {
namespace {

constexpr std::size_t kReadAheadBytes = std::size_t{512} << 10U;
constexpr std::size_t kVerifiedBytesPerRead = std::size_t{4} << 20U;

}  // namespace

CheckpointWriter::CheckpointWriter(const std::filesystem::path& path,
                                   const replication::CheckpointInfo& info)
    : file_(File::open_direct(path)), checkpoint_{path, {.salt = generate_salt(), .info = info}} {}

void CheckpointWriter::write_chunk(ByteView chunk) {
  blocks_.clear();
  append_frame(blocks_, checkpoint_.header.salt, chunk);
  pad_to_block(blocks_);
  const std::uint64_t offset = checkpoint_.chunk_offsets.back();
  file_.write_at(offset, blocks_);
  checkpoint_.chunk_offsets.push_back(offset + blocks_.size());
  ++checkpoint_.header.info.chunk_count;
  checkpoint_.header.info.byte_count += chunk.size();
}

CheckpointFile CheckpointWriter::finish_file() {
  file_.sync_contents();
  File::open_directory(checkpoint_.path.parent_path()).sync_contents();
  blocks_.clear();
  append_header(blocks_, checkpoint_.header);
  pad_to_block(blocks_);
  file_.write_durably_at(0, blocks_);
  return checkpoint_;
}

std::optional<CheckpointHeader> parse_checkpoint_header(ByteView block) {
  const std::optional<CheckpointHeader> header = parse_header<CheckpointHeader>(block);
  // The configuration is an optional last field.
  return header ? header
                : parse_header<CheckpointHeader>(block, encode_bytes(replication::Configuration()));
}

std::optional<CheckpointFile> verify_checkpoint(const std::filesystem::path& path) {
  const File file = File::open_direct(path);
  const std::uint64_t file_size = file.get_size();
  const auto header = parse_checkpoint_header(get_view(file.read_at(0, kBlockBytes)));
  if (!header || header->info.chunk_count == 0) {
    return std::nullopt;
  }
  CheckpointFile checkpoint{path, *header};
  AlignedBuffer blocks;
  std::uint64_t blocks_offset = 0;
  // Returns fewer than `size` bytes at the end of the file.
  const auto read_blocks = [&](std::uint64_t offset, std::size_t size) {
    if (offset + size > blocks_offset + blocks.size()) {
      blocks = file.read_at(offset, std::max(size, kVerifiedBytesPerRead));
      blocks_offset = offset;
    }
    return get_view(blocks).substr(offset - blocks_offset, size);
  };
  while (checkpoint.chunk_offsets.size() <= header->info.chunk_count) {
    const std::uint64_t offset = checkpoint.chunk_offsets.back();
    const std::uint64_t payload_size = peek_payload_size(read_blocks(offset, kBlockBytes));
    const std::size_t size =
        round_up_to_block(kFrameHeaderBytes + std::min(payload_size, file_size));
    const ByteView frame = read_blocks(offset, size);
    if (frame.size() < size || !parse_frame(frame, header->salt)) {
      return std::nullopt;
    }
    checkpoint.chunk_offsets.push_back(offset + size);
  }
  return checkpoint;
}

ItemBatch load_chunks(const CheckpointFile& checkpoint, std::uint64_t first_chunk_index) {
  const std::uint64_t start = checkpoint.chunk_offsets.at(first_chunk_index);
  const std::uint64_t first_size = checkpoint.chunk_offsets.at(first_chunk_index + 1) - start;
  ItemBatch batch{
      File::open_direct(checkpoint.path).read_at(start, std::max(first_size, kReadAheadBytes)),
      first_chunk_index};
  ByteView remaining = get_view(batch.buffer);
  while (const std::optional<ByteView> chunk = parse_frame(remaining, checkpoint.header.salt)) {
    batch.items.push_back({checkpoint.header.salt, *chunk});
    remaining.remove_prefix(
        std::min(remaining.size(), round_up_to_block(kFrameHeaderBytes + chunk->size())));
  }
  return batch;
}

}  // namespace firmdb::storage
