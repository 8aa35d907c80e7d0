// Sends a session's results and COPY data as PostgreSQL messages.
#pragma once

#include <span>

#include "gateway/value_codec.h"
#include "session/frontend.h"
#include "session/settings.h"

namespace firmdb::gateway {

/// Bound on a message from an authenticated client.
inline constexpr std::size_t kMaxClientMessageBytes = std::size_t{16} << 20U;

/// The format codes of a Bind message: none (all text), one for all, or one for each field.
struct FormatList {
  std::vector<Format> formats;

  static FormatList read_from(MessageReader& payload);
  /// Throws SqlError if the list does not fit `field_count` fields.
  void check_field_count(std::size_t field_count) const;
  [[nodiscard]] Format get_format(std::size_t index) const;
};

/// By itself it serves the simple query protocol.
class ResultWriter : public session::Frontend {
 public:
  /// Both must outlive the writer.
  ResultWriter(MessageStream& stream, const session::Settings& settings)
      : stream_(stream), settings_(settings) {}

  /// Writes NoData if `columns` is empty.
  void write_row_description(const std::vector<ResultColumn>& columns, const FormatList& formats);
  void write_rows(const std::vector<ResultColumn>& columns, std::span<const Row> rows,
                  const FormatList& formats);
  /// Does nothing unless this writer has begun a COPY TO.
  void end_copy_output();
  void write_command_complete(std::string_view command_tag);

  void send_result(std::string command_tag, ResultSet result) override;
  void send_warning(const std::string& message) override;
  std::string read_copy_data(std::size_t column_count) override;
  void begin_copy_output(std::size_t column_count) override;
  void write_copy_row(std::string_view line) override;
  session::RowReader read_binary_copy_data(const std::vector<ResultColumn>& columns,
                                           std::size_t required_field_count) override;
  session::RowWriter begin_binary_copy_output(const std::vector<ResultColumn>& columns) override;

 private:
  void append_row(std::string& payload, const std::vector<ResultColumn>& columns, const Row& row,
                  const FormatList& formats) const;
  void write_copy_response(char type, std::size_t column_count, Format format);
  std::string read_copy_messages();

  MessageStream& stream_;
  const session::Settings& settings_;
  /// Set during COPY TO.
  std::optional<Format> copy_format_;
  /// The start of the next binary CopyData message. Clients expect the header in the first row's.
  std::string copy_payload_;
};

}  // namespace firmdb::gateway
