#include "gateway/result_writer.h"

#include <fmt/format.h>

#include "gateway/binary_copy.h"

namespace firmdb::gateway {

FormatList FormatList::read_from(MessageReader& payload) {
  FormatList list;
  for (auto count = payload.read_integer<std::uint16_t>(); count > 0; --count) {
    const auto code = payload.read_integer<std::uint16_t>();
    if (Format{code} > Format::kBinary) {
      throw SqlError(sqlstate::kProtocolViolation, fmt::format("unknown format code {}", code));
    }
    list.formats.push_back(Format{code});
  }
  return list;
}

void FormatList::check_field_count(std::size_t field_count) const {
  if (formats.size() > 1 && formats.size() != field_count) {
    throw SqlError(sqlstate::kProtocolViolation,
                   fmt::format("Bind has {} formats for {} fields", formats.size(), field_count));
  }
}

Format FormatList::get_format(std::size_t index) const {
  return formats.empty() ? Format::kText : formats[std::min(index, formats.size() - 1)];
}

void ResultWriter::write_row_description(const std::vector<ResultColumn>& columns,
                                         const FormatList& formats) {
  if (columns.empty()) {
    stream_.write_message('n');
    return;
  }
  std::string payload;
  append_integer(payload, static_cast<std::uint16_t>(columns.size()));
  for (std::size_t index = 0; index < columns.size(); ++index) {
    append_string(payload, columns[index].name);
    append_integer<Oid>(payload, 0);            // Source table.
    append_integer<std::uint16_t>(payload, 0);  // Source column.
    append_integer(payload, get_type_oid(columns[index].type));
    append_integer(payload, get_type_size(columns[index].type));
    append_integer<std::int32_t>(payload, -1);  // Type modifier.
    append_integer(payload, static_cast<std::uint16_t>(formats.get_format(index)));
  }
  stream_.write_message('T', payload);
}

void ResultWriter::append_row(std::string& payload, const std::vector<ResultColumn>& columns,
                              const Row& row, const FormatList& formats) const {
  append_integer(payload, static_cast<std::uint16_t>(columns.size()));
  for (std::size_t index = 0; index < columns.size(); ++index) {
    append_field(payload, row.at(index), columns[index].type, formats.get_format(index),
                 settings_.get_time_zone());
  }
}

void ResultWriter::write_rows(const std::vector<ResultColumn>& columns, std::span<const Row> rows,
                              const FormatList& formats) {
  std::string payload;
  for (const Row& row : rows) {
    payload.clear();
    append_row(payload, columns, row, formats);
    stream_.write_message('D', payload);
  }
}

void ResultWriter::end_copy_output() {
  if (copy_format_ == Format::kBinary) {
    write_copy_row(copy_payload_.append(kBinaryCopyTrailer));
  }
  if (std::exchange(copy_format_, std::nullopt)) {
    stream_.write_message('c');
  }
}

void ResultWriter::write_command_complete(std::string_view command_tag) {
  end_copy_output();
  std::string payload;
  append_string(payload, command_tag);
  stream_.write_message('C', payload);
}

void ResultWriter::send_result(std::string command_tag, ResultSet result) {
  if (!result.columns.empty()) {
    write_row_description(result.columns, {});
    write_rows(result.columns, result.rows, {});
  }
  write_command_complete(command_tag);
}

void ResultWriter::send_warning(const std::string& message) {
  if (settings_.are_warnings_enabled()) {
    write_error(stream_, "WARNING", {sqlstate::kWarning, message});
  }
}

void ResultWriter::write_copy_response(char type, std::size_t column_count, Format format) {
  std::string payload(1, static_cast<char>(format));
  append_integer(payload, static_cast<std::uint16_t>(column_count));
  for (std::size_t index = 0; index < column_count; ++index) {
    append_integer(payload, static_cast<std::uint16_t>(format));
  }
  stream_.write_message(type, payload);
}

std::string ResultWriter::read_copy_data(std::size_t column_count) {
  write_copy_response('G', column_count, Format::kText);
  return read_copy_messages();
}

session::RowReader ResultWriter::read_binary_copy_data(const std::vector<ResultColumn>& columns,
                                                       std::size_t required_field_count) {
  write_copy_response('G', columns.size(), Format::kBinary);
  return std::bind_front(&BinaryCopyReader::read_row,
                         BinaryCopyReader(read_copy_messages(), columns, required_field_count));
}

std::string ResultWriter::read_copy_messages() {
  std::string data;
  while (true) {
    auto [type, payload] = stream_.read_message(kMaxClientMessageBytes);
    if (type == 'c') {
      return data;
    }
    if (type == 'd') {
      session::append_copy_data(data, payload.get_remaining());
    } else if (type == 'f') {
      throw SqlError(sqlstate::kBadCopyFormat, "the client ended COPY: " + payload.read_string());
    } else if (type != 'H' && type != 'S') {
      throw FramingError(fmt::format("unexpected message type {} during COPY", int{type}));
    }
  }
}

void ResultWriter::begin_copy_output(std::size_t column_count) {
  write_copy_response('H', column_count, Format::kText);
  copy_format_ = Format::kText;
}

session::RowWriter ResultWriter::begin_binary_copy_output(
    const std::vector<ResultColumn>& columns) {
  write_copy_response('H', columns.size(), Format::kBinary);
  copy_format_ = Format::kBinary;
  copy_payload_ = kBinaryCopyHeader;
  return [this, columns, formats = FormatList{{Format::kBinary}}](const Row& row) {
    append_row(copy_payload_, columns, row, formats);
    write_copy_row(copy_payload_);
    copy_payload_.clear();
  };
}

void ResultWriter::write_copy_row(std::string_view line) { stream_.write_message('d', line); }

}  // namespace firmdb::gateway
