// Framing and primitive types of the PostgreSQL protocol, version 3. Not thread-safe.
#pragma once

#include <boost/endian/conversion.hpp>

#include <stdexcept>
#include <string>
#include <string_view>

#include "session/sql_error.h"

namespace firmdb::gateway {

using session::SqlError;
namespace sqlstate = session::sqlstate;

/// The connection can no longer be read or written.
struct ConnectionClosed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The message boundaries are lost, so the connection is closed after reporting it.
struct FramingError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A blocking byte stream. Methods throw ConnectionClosed.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Returns at least 1.
  virtual std::size_t read_bytes(char* buffer, std::size_t capacity) = 0;
  virtual void write_bytes(std::string_view bytes) = 0;
  virtual void start_tls() = 0;
};

/// Reads the fields of one untrusted message. Methods throw SqlError at its end.
class MessageReader {
 public:
  explicit MessageReader(std::string_view payload) : remaining_(payload) {}

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    read_bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return boost::endian::big_to_native(value);
  }
  std::string_view read_bytes(std::size_t byte_count);
  /// A length and that many bytes; nullopt for NULL.
  std::optional<std::string_view> read_field();
  /// NUL-terminated UTF-8.
  std::string read_string();
  [[nodiscard]] std::string_view get_remaining() const { return remaining_; }

 private:
  std::string_view remaining_;
};

template <typename Integer>
void append_integer(std::string& output, Integer value) {
  const Integer big_endian = boost::endian::native_to_big(value);
  output.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
}

/// Appends `text` up to its first NUL, and a NUL.
void append_string(std::string& output, std::string_view text);

struct Message {
  char type = 0;
  /// Valid until the next read.
  MessageReader payload;
};

/// Buffered messages over a Transport. Methods throw ConnectionClosed and FramingError.
class MessageStream {
 public:
  explicit MessageStream(Transport& transport) : transport_(transport) {}

  /// Reads a message that has no type byte.
  MessageReader read_payload(std::size_t max_bytes);
  Message read_message(std::size_t max_bytes);
  /// Waits for the next message, and leaves it unread. Invalidates the previous payload.
  char peek_message_type();
  /// Output is sent when the buffer is full, before a read blocks, and by flush_output().
  void write_message(char type, std::string_view payload = {});
  void flush_output();

  /// Answers an SSLRequest or GSSENCRequest, and starts TLS if `is_accepted`.
  void answer_encryption_request(bool is_accepted);

 private:
  std::string_view read_exactly(std::size_t byte_count);

  Transport& transport_;
  /// The unread input is input_[input_begin_, input_end_).
  std::string input_;
  std::size_t input_begin_ = 0;
  std::size_t input_end_ = 0;
  std::string output_;
};

/// Writes an ErrorResponse, or a NoticeResponse if `severity` is "WARNING". error.position is
/// relative to `sql_text`.
void write_error(MessageStream& stream, std::string_view severity, const SqlError& error,
                 std::string_view sql_text = {});

/// Throws SqlError unless `text` is UTF-8 without NUL characters.
void check_encoding(std::string_view text);

}  // namespace firmdb::gateway
