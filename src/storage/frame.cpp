#include "storage/frame.h"

#include <xxhash.h>

#include <random>

namespace firmdb::storage {
namespace {

std::uint64_t compute_checksum(ByteView payload, std::uint64_t salt) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), salt);
}

}  // namespace

std::uint64_t generate_salt() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

void append_frame(AlignedBuffer& buffer, std::uint64_t salt, ByteView payload) {
  ByteWriter header;
  header.write_fixed64(salt);
  header.write_fixed64(payload.size());
  header.write_fixed64(compute_checksum(payload, salt));
  append_bytes(buffer, header.get_view());
  append_bytes(buffer, payload);
}

std::uint64_t peek_payload_size(ByteView bytes) {
  ByteReader reader(bytes);
  reader.read_fixed64();
  return reader.read_fixed64();
}

std::optional<ByteView> parse_frame(ByteView bytes, std::uint64_t salt) {
  ByteReader reader(bytes);
  const std::uint64_t stored_salt = reader.read_fixed64();
  const std::uint64_t size = reader.read_fixed64();
  const std::uint64_t checksum = reader.read_fixed64();
  const ByteView payload = reader.read_raw(size);
  if (reader.has_failed() || stored_salt != salt || checksum != compute_checksum(payload, salt)) {
    return std::nullopt;
  }
  return payload;
}

bool is_header_blank(ByteView bytes) {
  return bytes.substr(0, kFrameHeaderBytes).find_first_not_of('\0') == ByteView::npos;
}

}  // namespace firmdb::storage
