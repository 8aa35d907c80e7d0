#include "net/reassembler.h"

namespace firmdb::net {
namespace {

constexpr std::size_t kMaxMessageCount = 1024;
constexpr std::size_t kMinStrideBytes = 256;

}  // namespace

std::optional<Reassembler::Buffer> Reassembler::add_fragment(const Fragment& fragment,
                                                             ByteView payload) {
  const std::size_t stride_bytes = fragment.stride_bytes;
  const std::size_t offset = fragment.index * stride_bytes;
  if (fragment.message_bytes > kMaxMessageBytes || stride_bytes < kMinStrideBytes ||
      offset >= fragment.message_bytes ||
      payload.size() != std::min(stride_bytes, fragment.message_bytes - offset)) {
    return std::nullopt;
  }
  auto position = messages_.find(fragment.message_id);
  if (position == messages_.end()) {
    position = start_message(fragment);
  }
  PartialMessage& message = position->second;
  if (message.buffer.size() != fragment.message_bytes || message.stride_bytes != stride_bytes ||
      message.has_fragment[fragment.index]) {
    return std::nullopt;
  }
  message.has_fragment[fragment.index] = true;
  payload.copy(message.buffer.data() + offset, payload.size());
  if (--message.missing_count > 0) {
    return std::nullopt;
  }
  return remove_message(position);
}

Reassembler::MessageMap::iterator Reassembler::start_message(const Fragment& fragment) {
  while (messages_.size() == kMaxMessageCount || byte_count_ + fragment.message_bytes > kMaxBytes) {
    remove_message(messages_.begin());
  }
  byte_count_ += fragment.message_bytes;
  const std::size_t fragment_count = (fragment.message_bytes - 1) / fragment.stride_bytes + 1;
  PartialMessage message{Buffer(fragment.message_bytes), std::vector<bool>(fragment_count),
                         fragment_count, fragment.stride_bytes};
  return messages_.emplace(fragment.message_id, std::move(message)).first;
}

Reassembler::Buffer Reassembler::remove_message(MessageMap::iterator position) {
  Buffer buffer = std::move(position->second.buffer);
  messages_.erase(position);
  byte_count_ -= buffer.size();
  return buffer;
}

}  // namespace firmdb::net
