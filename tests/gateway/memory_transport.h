// A Transport that reads from a string and writes to another.
#pragma once

#include "gateway/wire.h"

namespace firmdb::gateway {

struct MemoryTransport final : Transport {
  explicit MemoryTransport(std::string bytes) : input(std::move(bytes)) {}

  std::size_t read_bytes(char* buffer, std::size_t capacity) override {
    if (offset == input.size()) {
      throw ConnectionClosed("end of input");
    }
    const std::size_t byte_count = input.copy(buffer, std::min(capacity, max_read_bytes), offset);
    offset += byte_count;
    return byte_count;
  }
  void write_bytes(std::string_view bytes) override { output += bytes; }
  void start_tls() override { has_started_tls = true; }

  std::string input;
  std::size_t offset = 0;
  std::size_t max_read_bytes = std::string::npos;
  std::string output;
  bool has_started_tls = false;
};

}  // namespace firmdb::gateway
