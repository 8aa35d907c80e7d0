// Reading and running input. shell_commands.cpp has the backslash commands.
#include "session/shell.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <array>
#include <sstream>

#include "program/utf8.h"

namespace firmdb::session {
namespace {

constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20U;

/// Reads a line and its end, LF, CRLF or CR, which may be part of a quoted value.
bool read_line(std::istream& input, std::string& line) {
  line.clear();
  std::streambuf& buffer = *input.rdbuf();
  for (int character = buffer.sbumpc(); character != EOF; character = buffer.sbumpc()) {
    line += static_cast<char>(character);
    if (character == '\n' || (character == '\r' && buffer.sgetc() != '\n') ||
        line.size() > kMaxCopyBytes) {
      return true;
    }
  }
  if (line.empty()) {
    return false;
  }
  line += '\n';
  return true;
}

enum class TextEnd : std::uint8_t { kBetweenStatements, kInStatement, kInQuotes, kAfterError };

/// Asks the parser where `text` ends, by appending a statement that can only parse by itself.
TextEnd classify_text_end(const std::string& text) {
  const auto parsed = sql::split_script(text + "SET end_marker TO 0");
  const auto* error = std::get_if<Error>(&parsed);
  if (error == nullptr) {
    const bool is_separate = std::get<0>(parsed).back().offset == text.size();
    return is_separate ? TextEnd::kBetweenStatements : TextEnd::kInStatement;
  }
  if (absl::StrContains(error->message, "unterminated")) {
    return TextEnd::kInQuotes;
  }
  return error->position > text.size() ? TextEnd::kInStatement : TextEnd::kAfterError;
}

}  // namespace

Shell::Shell(Client& client, ShellStreams streams, OutputFormat format)
    : catalogs_(client), session_(client, catalogs_), streams_(streams), format_(format) {}

bool Shell::run_command(const std::string& command) {
  std::istringstream lines(command);
  return run_input({.lines = lines, .copy_data = streams_.input, .is_one_query = true});
}

bool Shell::run_script(std::istream& script, std::string_view name) {
  return run_input({script, script, name});
}

void Shell::run_interactively() {
  run_input({.lines = streams_.input, .copy_data = streams_.input, .is_interactive = true});
}

bool Shell::finish_input() {
  if (session_.get_block_state() == BlockState::kIdle) {
    return true;
  }
  session_.rollback_block(*this);
  print_error({sqlstate::kActiveTransaction, "the input ended without COMMIT; it was rolled back"},
              {}, streams_.diagnostics);
  return false;
}

bool Shell::run_input(Input input) {
  input_ = &input;
  bool has_failed = false;
  std::string line;
  for (bool has_line = true; has_line && !has_failed && !has_quit_;) {
    print_prompt();
    has_line = read_line(input.lines, line);
    try {
      if (has_line) {
        handle_line(++input.line_count == 1 ? std::string(program::skip_byte_order_mark(line))
                                            : line);
      } else {
        run_pending_statements();
      }
    } catch (const SqlError& error) {
      session_.fail_block();
      streams_.output.flush();
      print_error(error, {input.name, input.pending, input.first_pending_line},
                  streams_.diagnostics);
      clear_pending_text();
      is_copying_to_output_ = false;
      has_failed = !input.is_interactive;
    }
  }
  input_ = nullptr;
  return !has_failed;
}

void Shell::handle_line(const std::string& line) {
  Input& input = *input_;
  const std::string trimmed(absl::StripAsciiWhitespace(line));
  if (trimmed.starts_with('\\')) {
    const TextEnd end = classify_text_end(input.pending);
    if (end == TextEnd::kBetweenStatements) {
      run_pending_statements();
      input.first_pending_line = input.line_count;
      run_backslash_command(trimmed);
      clear_pending_text();
      return;
    }
    has_quit_ = input.is_interactive && trimmed == "\\q";
  }
  input.pending.append(line);
  if (program::find_invalid_utf8(line)) {
    throw SqlError(sqlstate::kSyntaxError,
                   fmt::format("line {} is not UTF-8 text; save the file with that encoding",
                               input.line_count));
  }
  if (input.pending.size() > kMaxPendingBytes) {
    throw SqlError(sqlstate::kLimitExceeded,
                   fmt::format("the script exceeds {} MiB; use COPY", kMaxPendingBytes >> 20U));
  }
  // A script runs at its end, so that a syntax error runs none of it, or where COPY data may start.
  input.mentions_stdin =
      input.mentions_stdin ||
      (!input.is_one_query && absl::StrContains(absl::AsciiStrToLower(line), "stdin"));
  if (!absl::StrContains(line, ';') || !(input.is_interactive || input.mentions_stdin)) {
    return;
  }
  const TextEnd end = classify_text_end(input.pending);
  if (end == TextEnd::kInStatement || end == TextEnd::kInQuotes) {
    return;
  }
  input.mentions_stdin = false;
  const auto statements = get_or_throw(sql::split_script(input.pending));
  if (input.is_interactive ||
      (!statements.empty() && statements.back().kind == sql::StatementKind::kCopy)) {
    run_pending_statements();
  }
}

void Shell::run_pending_statements() {
  const auto statements = get_or_throw(sql::split_script(input_->pending));
  if (input_->is_one_query) {
    session_.execute_as_one_query(input_->pending, statements, *this);
  } else {
    session_.execute_script(input_->pending, statements, *this);
  }
  clear_pending_text();
}

void Shell::clear_pending_text() {
  input_->pending.clear();
  input_->first_pending_line = input_->line_count + 1;
}

void Shell::print_prompt() {
  if (!input_->is_interactive) {
    return;
  }
  if (absl::StripAsciiWhitespace(input_->pending).empty()) {
    input_->line_count = 0;
    clear_pending_text();
  }
  constexpr std::array kBlockMarks{"", "*", "!"};
  streams_.output << "firmdb" << (input_->pending.empty() ? "=" : "-")
                  << kBlockMarks.at(static_cast<std::size_t>(session_.get_block_state())) << "> "
                  << std::flush;
}

void Shell::send_result(std::string command_tag, ResultSet result) {
  if (copy_file_ != nullptr && copy_file_->flush().bad()) {
    throw SqlError(sqlstate::kIoError, "writing the \\copy file failed");
  }
  if (!result.columns.empty()) {
    print_rows(result, format_, streams_.output, session_.get_settings().get_time_zone());
  } else if (!std::exchange(is_copying_to_output_, false) && format_ == OutputFormat::kTable) {
    streams_.output << command_tag << '\n';
  }
}

void Shell::send_warning(const std::string& message) {
  if (session_.get_settings().are_warnings_enabled()) {
    streams_.diagnostics << "WARNING: " << message << '\n';
  }
}

std::string Shell::read_copy_data(std::size_t /*column_count*/) {
  std::string data;
  std::istream& source = copy_file_ != nullptr ? *copy_file_ : input_->copy_data;
  if (&source != &input_->lines) {
    if (copy_file_ == nullptr) {
      data = std::exchange(unread_input_, {});
    }
    std::array<char, 1U << 16U> chunk{};
    while (source.read(chunk.data(), chunk.size()).gcount() > 0) {
      append_copy_data(data, {chunk.data(), static_cast<std::size_t>(source.gcount())});
    }
    if (source.bad()) {
      throw SqlError(sqlstate::kIoError, "reading the COPY input failed");
    }
    return data;
  }
  for (std::string line;
       line.substr(0, line.find_first_of("\r\n")) != "\\." && read_line(source, line);
       ++input_->line_count) {
    append_copy_data(data, line);
  }
  return data;
}

void Shell::unread_copy_data(std::string_view rest) {
  if (copy_file_ == nullptr && &input_->copy_data != &input_->lines) {
    unread_input_ = rest;
  }
}

void Shell::begin_copy_output(std::size_t /*column_count*/) {
  is_copying_to_output_ = copy_file_ == nullptr;
}

void Shell::write_copy_row(std::string_view line) {
  (copy_file_ != nullptr ? *copy_file_ : streams_.output) << line;
}

}  // namespace firmdb::session
