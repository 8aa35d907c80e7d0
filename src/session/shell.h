// The line-oriented front end of `firmdb sql`: scripts, a prompt and backslash commands.
#pragma once

#include <istream>
#include <ostream>

#include "session/result_printer.h"
#include "session/session.h"

namespace firmdb::session {

struct ShellStreams {
  std::istream& input;
  std::ostream& output;
  /// Warnings and errors.
  std::ostream& diagnostics;
};

/// Not thread-safe. The methods that return bool stop at the first error, print it and return
/// false.
class Shell : private Frontend {
 public:
  /// `client` and the streams must outlive the shell.
  Shell(Client& client, ShellStreams streams, OutputFormat format);

  /// COPY FROM STDIN reads the standard input.
  bool run_command(const std::string& command);
  /// COPY FROM STDIN reads the following lines of `script`, up to `\.`.
  bool run_script(std::istream& script, std::string_view name);
  /// Prompts on the standard streams and continues after errors.
  void run_interactively();
  /// Rolls back a block that the input left open, which is an error.
  bool finish_input();

 private:
  /// The statements that have been read but not run.
  struct Input {
    std::istream& lines;
    std::istream& copy_data;
    std::string_view name;
    bool is_interactive = false;
    /// Its statements form one transaction, like those of one query to the gateway.
    bool is_one_query = false;
    std::string pending;
    std::size_t first_pending_line = 1;
    std::size_t line_count = 0;
    /// The pending text after the last complete line-ending statement has the word STDIN.
    bool mentions_stdin = false;
  };

  bool run_input(Input input);
  /// `line` includes its line end.
  void handle_line(const std::string& line);
  void run_pending_statements();
  void clear_pending_text();
  void run_backslash_command(const std::string& command);
  void run_copy_command(const std::string& command);
  void print_definitions(const std::string& name);
  void print_prompt();

  void send_result(std::string command_tag, ResultSet result) override;
  void send_warning(const std::string& message) override;
  std::string read_copy_data(std::size_t column_count) override;
  void unread_copy_data(std::string_view rest) override;
  void begin_copy_output(std::size_t column_count) override;
  void write_copy_row(std::string_view line) override;

  CatalogCache catalogs_;
  Session session_;
  ShellStreams streams_;
  OutputFormat format_;
  Input* input_ = nullptr;
  /// The file of a running \copy.
  std::iostream* copy_file_ = nullptr;
  /// What followed the end marker when a COPY read all of the standard input.
  std::string unread_input_;
  bool is_copying_to_output_ = false;
  bool has_quit_ = false;
};

}  // namespace firmdb::session
