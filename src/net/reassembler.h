// Rebuilds large messages from untrusted fragments, in bounded memory. No I/O; not thread-safe.
#pragma once

#include <boost/core/noinit_adaptor.hpp>

#include <map>
#include <vector>

#include "net/wire.h"

namespace firmdb::net {

class Reassembler {
 public:
  /// Not initialized, so a forged Fragment::message_bytes costs no time.
  using Buffer = std::vector<char, boost::noinit_adaptor<std::allocator<char>>>;

  /// Returns the message that `fragment` completes. Ignores an inconsistent fragment. At the memory
  /// bound, discards the incomplete messages with the lowest ids.
  std::optional<Buffer> add_fragment(const Fragment& fragment, ByteView payload);

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  static constexpr std::size_t kMaxBytes = 4 * kMaxMessageBytes;

 private:
  struct PartialMessage {
    Buffer buffer;
    std::vector<bool> has_fragment;
    std::size_t missing_count = 0;
    std::size_t stride_bytes = 0;
  };
  using MessageMap = std::map<std::uint64_t, PartialMessage>;

  MessageMap::iterator start_message(const Fragment& fragment);
  Buffer remove_message(MessageMap::iterator position);

  MessageMap messages_;
  std::size_t byte_count_ = 0;
};

}  // namespace firmdb::net
