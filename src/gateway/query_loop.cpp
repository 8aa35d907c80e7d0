#include "gateway/query_loop.h"

#include "gateway/psql_catalog.h"
#include "gateway/startup.h"

namespace firmdb::gateway {
namespace {

using session::BlockState;

class SimpleQueryWriter final : public ResultWriter {
 public:
  SimpleQueryWriter(MessageStream& stream, const session::Settings& settings,
                    ExtendedQuery& extended)
      : ResultWriter(stream, settings), extended_(extended) {}

  bool execute_own_statement(const sql::Statement& statement) override {
    return extended_.execute_deallocation(statement, *this);
  }

 private:
  ExtendedQuery& extended_;
};

}  // namespace

QueryLoop::QueryLoop(MessageStream& stream, Client& client, session::CatalogCache& catalogs,
                     session::Settings settings)
    : stream_(stream),
      catalogs_(catalogs),
      session_(client, catalogs),
      reported_settings_(settings) {
  session_.get_settings() = std::move(settings);
}

void QueryLoop::serve_messages() {
  write_ready_for_query();
  bool is_skipping_to_sync = false;
  while (true) {
    const Message message = stream_.read_message(kMaxClientMessageBytes);
    if (message.type == 'X') {
      return;
    }
    if (is_skipping_to_sync && message.type != 'S') {
      continue;
    }
    const bool is_simple = message.type == 'Q';
    try {
      dispatch_message(message);
      is_skipping_to_sync = false;
    } catch (const SqlError& error) {
      session_.fail_block();
      write_error(stream_, "ERROR", error, is_simple ? simple_sql_ : extended_.get_current_sql());
      is_skipping_to_sync = !is_simple && message.type != 'S';
    }
    if (is_simple || message.type == 'S') {
      write_ready_for_query();
    }
  }
}

void QueryLoop::dispatch_message(const Message& message) {
  switch (message.type) {
    case 'Q':
      simple_sql_.clear();
      extended_.end_pipeline();
      simple_sql_ = MessageReader(message.payload).read_string();
      return execute_simple_query(simple_sql_);
    case 'P':
      return extended_.handle_parse(message.payload);
    case 'B':
      return extended_.handle_bind(message.payload);
    case 'D':
      return extended_.handle_describe(message.payload);
    case 'E':
      return extended_.handle_execute(message.payload);
    case 'C':
      return extended_.handle_close(message.payload);
    case 'H':
      session_.reset_description_time();
      return stream_.flush_output();
    case 'S':
      return extended_.end_pipeline();
    // The rest of the input of a COPY that has failed.
    case 'd':
    case 'c':
    case 'f':
      return;
    default:
      throw FramingError(fmt::format("unsupported message type {}", int{message.type}));
  }
}

void QueryLoop::execute_simple_query(const std::string& script) {
  const auto statements = session::get_or_throw(sql::split_script(script));
  SimpleQueryWriter writer(stream_, session_.get_settings(), extended_);
  if (statements.empty()) {
    stream_.write_message('I');
    return;
  }
  if (statements.size() == 1) {
    if (extended_.execute_deallocation(statements.front(), writer)) {
      return;
    }
    if (const auto result = answer_psql_query(statements.front().text, catalogs_)) {
      writer.send_result(fmt::format("SELECT {}", result->rows.size()), *result);
      return;
    }
  }
  session_.execute_as_one_query(script, statements, writer);
}

void QueryLoop::write_ready_for_query() {
  session_.reset_description_time();
  if (session_.get_settings() != reported_settings_) {
    write_parameter_status(stream_, session_.get_settings(), &reported_settings_);
    reported_settings_ = session_.get_settings();
  }
  const BlockState state = session_.get_block_state();
  if (state == BlockState::kIdle) {
    extended_.close_portals();
    stream_.write_message('Z', "I");
  } else {
    stream_.write_message('Z', state == BlockState::kOpen ? "T" : "E");
  }
}

}  // namespace firmdb::gateway
