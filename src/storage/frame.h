// The checksummed frame that log segments and checkpoints are made of (docs/formats/log.md).
#pragma once

#include <optional>

#include "base/codec.h"
#include "storage/file.h"

namespace firmdb::storage {

inline constexpr std::size_t kFrameHeaderBytes = 24;
/// Covers headers and frames. The version in data_directory.cpp also covers their payloads.
inline constexpr std::uint32_t kFileVersion = 1;

/// A random non-zero value that distinguishes a file's frames from those of its earlier uses.
std::uint64_t generate_salt();

void append_frame(AlignedBuffer& buffer, std::uint64_t salt, ByteView payload);
/// The size that the frame at the start of `bytes` declares, before any verification.
std::uint64_t peek_payload_size(ByteView bytes);
/// Returns the payload of the frame at the start of `bytes`, or nullopt if it is not valid.
std::optional<ByteView> parse_frame(ByteView bytes, std::uint64_t salt);

/// A file header is a frame whose salt is the magic number of the file type.
template <typename Header>
void append_header(AlignedBuffer& buffer, const Header& header) {
  append_frame(buffer, Header::kMagic, encode_bytes(header));
}

/// `missing_fields` is decoded after the payload.
template <typename Header>
std::optional<Header> parse_header(ByteView bytes, ByteView missing_fields = {}) {
  const std::optional<ByteView> payload = parse_frame(bytes, Header::kMagic);
  const std::optional<Header> header =
      payload ? decode_bytes<Header>(Bytes(*payload).append(missing_fields)) : std::nullopt;
  return header && header->version == kFileVersion ? header : std::nullopt;
}

/// True if the file that starts with `bytes` has no header, as opposed to a corrupt one.
bool is_header_blank(ByteView bytes);

}  // namespace firmdb::storage
