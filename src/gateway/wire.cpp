#include "gateway/wire.h"

#include <fmt/format.h>

#include <cstring>

#include "program/utf8.h"

namespace firmdb::gateway {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{64} << 10U;

}  // namespace

void check_encoding(std::string_view text) {
  if (const auto offset = program::find_invalid_utf8(text)) {
    throw SqlError(sqlstate::kInvalidEncoding,
                   fmt::format("byte {} of the text is not valid UTF-8", *offset + 1));
  }
}

std::string_view MessageReader::read_bytes(std::size_t byte_count) {
  if (byte_count > remaining_.size()) {
    throw SqlError(sqlstate::kProtocolViolation, "a field extends past the end of its message");
  }
  const std::string_view bytes = remaining_.substr(0, byte_count);
  remaining_.remove_prefix(byte_count);
  return bytes;
}

std::optional<std::string_view> MessageReader::read_field() {
  const auto length = read_integer<std::int32_t>();
  return length == -1 ? std::nullopt
                      : std::optional(read_bytes(static_cast<std::uint32_t>(length)));
}

std::string MessageReader::read_string() {
  std::string text(read_bytes(remaining_.find('\0')));
  read_bytes(1);
  check_encoding(text);
  return text;
}

void append_string(std::string& output, std::string_view text) {
  output.append(text.substr(0, text.find('\0'))).push_back('\0');
}

std::string_view MessageStream::read_exactly(std::size_t byte_count) {
  while (input_end_ - input_begin_ < byte_count) {
    flush_output();
    if (input_begin_ > 0) {
      std::memmove(input_.data(), input_.data() + input_begin_, input_end_ - input_begin_);
      input_end_ -= std::exchange(input_begin_, 0);
    }
    // The buffer grows with the bytes received, not with the length that the peer announced.
    input_.resize(std::max(input_.size(), input_end_ + kBufferBytes));
    input_end_ += transport_.read_bytes(input_.data() + input_end_, input_.size() - input_end_);
  }
  input_begin_ += byte_count;
  return std::string_view(input_).substr(input_begin_ - byte_count, byte_count);
}

MessageReader MessageStream::read_payload(std::size_t max_bytes) {
  constexpr std::size_t kLengthBytes = sizeof(std::uint32_t);
  const auto length = MessageReader(read_exactly(kLengthBytes)).read_integer<std::uint32_t>();
  if (length < kLengthBytes || length > max_bytes) {
    throw FramingError(
        fmt::format("message length {} is outside {} to {}", length, kLengthBytes, max_bytes));
  }
  return MessageReader(read_exactly(length - kLengthBytes));
}

Message MessageStream::read_message(std::size_t max_bytes) {
  const char type = read_exactly(1).front();
  return {type, read_payload(max_bytes)};
}

char MessageStream::peek_message_type() {
  const char type = read_exactly(1).front();
  --input_begin_;
  return type;
}

void MessageStream::write_message(char type, std::string_view payload) {
  output_ += type;
  append_integer(output_, static_cast<std::uint32_t>(payload.size() + sizeof(std::uint32_t)));
  output_ += payload;
  if (output_.size() >= kBufferBytes) {
    flush_output();
  }
}

void MessageStream::flush_output() {
  if (!output_.empty()) {
    transport_.write_bytes(output_);
    output_.clear();
  }
}

void MessageStream::answer_encryption_request(bool is_accepted) {
  // Buffered plaintext would otherwise be processed as if it had arrived over TLS.
  if (input_begin_ != input_end_) {
    throw FramingError("unencrypted data follows the encryption request");
  }
  transport_.write_bytes(is_accepted ? "S" : "N");
  if (is_accepted) {
    transport_.start_tls();
  }
}

void write_error(MessageStream& stream, std::string_view severity, const SqlError& error,
                 std::string_view sql_text) {
  std::string payload;
  const auto append_field = [&](char code, std::string_view text) {
    if (!text.empty()) {
      append_string(payload += code, text);
    }
  };
  append_field('S', severity);
  append_field('V', severity);
  append_field('C', error.sqlstate);
  append_field('M', error.what());
  append_field('D', error.format_detail());
  append_field('R', error.routine);
  if (error.position > 0 && !sql_text.empty()) {
    const std::string_view prefix = sql_text.substr(0, error.position - 1);
    append_field('P', std::to_string(program::count_characters(prefix) + 1));
  }
  stream.write_message(severity == "WARNING" ? 'N' : 'E', payload += '\0');
}

}  // namespace firmdb::gateway
