#include "gateway/extended_query.h"

#include <nlohmann/json.hpp>

#include "session/result_columns.h"

namespace firmdb::gateway {

using session::get_or_throw;

namespace {

std::size_t count_bytes(std::span<const Row> rows) {
  std::size_t byte_count = 0;
  for (const Row& row : rows) {
    for (const Value& value : row) {
      const auto* text = std::get_if<std::string>(&value);
      byte_count += sizeof value + (text != nullptr ? text->size() : 0);
    }
  }
  return byte_count;
}

}  // namespace

/// Keeps the result in the portal, because Execute may ask for only some of its rows.
class ExtendedQuery::PortalWriter final : public ResultWriter {
 public:
  PortalWriter(MessageStream& stream, const session::Settings& settings, Portal& portal)
      : ResultWriter(stream, settings), portal_(portal) {}

  void send_result(std::string command_tag, ResultSet result) override {
    end_copy_output();
    portal_.command_tag = std::move(command_tag);
    portal_.result = std::move(result);
  }

 private:
  Portal& portal_;
};

void ExtendedQuery::handle_parse(MessageReader payload) {
  const std::size_t byte_count = payload.get_remaining().size();
  const std::string name = payload.read_string();
  if (name.empty()) {
    // A later Bind must not find the previous statement if this one fails.
    statements_.erase(name);
  }
  PreparedStatement prepared{.sql = current_sql_ = payload.read_string()};
  for (auto count = payload.read_integer<std::uint16_t>(); count > 0; --count) {
    prepared.declared_oids.push_back(payload.read_integer<Oid>());
  }
  std::vector<sql::Statement> statements = get_or_throw(sql::split_script(prepared.sql));
  if (statements.size() > 1) {
    throw SqlError(sqlstate::kSyntaxError, "a prepared statement must be a single statement");
  }
  if (!statements.empty()) {
    prepared.statement = std::move(statements.front());
    if (prepared.statement->kind == sql::StatementKind::kQuery) {
      prepared.statement->text =
          add_parameter_casts(prepared.statement->text, prepared.declared_oids, prepared.edits);
    }
    try {
      prepared.description = session_.describe_statement(*prepared.statement);
    } catch (SqlError& error) {
      error.position = prepared.edits.find_original_position(error.position);
      error.set_statement_offset(prepared.statement->offset);
      throw;
    }
  }
  std::vector<Type>& types = prepared.description.parameter_types;
  prepared.declared_oids.resize(std::max(types.size(), prepared.declared_oids.size()));
  types.resize(prepared.declared_oids.size(), Type::kText);
  for (const std::size_t index : prepared.description.numeric_parameters) {
    if (prepared.declared_oids[index] == 0) {
      prepared.declared_oids[index] = kNumericOid;
    }
  }
  statements_.insert(name, std::move(prepared), byte_count);
  stream_.write_message('1');
}

Row ExtendedQuery::decode_parameters(const Portal& portal) {
  const PreparedStatement& prepared = *portal.prepared;
  Row values;
  for (std::size_t index = 0; index < portal.parameters.size(); ++index) {
    const std::optional<std::string>& bytes = portal.parameters[index];
    values.push_back(!bytes ? Null{}
                            : decode_parameter(*bytes, portal.parameter_formats.get_format(index),
                                               prepared.declared_oids[index],
                                               prepared.description.parameter_types[index],
                                               portal.time_zone));
  }
  return values;
}

void ExtendedQuery::handle_bind(MessageReader payload) {
  const std::size_t byte_count = payload.get_remaining().size();
  const std::string name = payload.read_string();
  Portal portal{statements_.at(payload.read_string())};
  PreparedStatement& prepared = *portal.prepared;
  const FormatList& formats = portal.parameter_formats = FormatList::read_from(payload);
  portal.time_zone = session_.get_settings().get_time_zone();
  const std::size_t parameter_count = payload.read_integer<std::uint16_t>();
  if (parameter_count != prepared.declared_oids.size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   fmt::format("Bind has {} parameters, but the statement needs {}",
                               parameter_count, prepared.declared_oids.size()));
  }
  formats.check_field_count(parameter_count);
  for (std::size_t index = 0; index < parameter_count; ++index) {
    portal.parameters.emplace_back(payload.read_field());
    if (formats.get_format(index) == Format::kBinary && prepared.declared_oids[index] == 0) {
      prepared.description.are_parameter_types_final = true;
    }
  }
  // Reports an invalid value now, as PostgreSQL does.
  decode_parameters(portal);
  portal.result_formats = FormatList::read_from(payload);
  portal.result_formats.check_field_count(prepared.description.columns.size());
  const std::size_t total_bytes = portal.byte_count = byte_count + prepared.sql.size();
  portals_.insert(name, std::move(portal), total_bytes);
  stream_.write_message('2');
}

void ExtendedQuery::describe_portal(Portal& portal) {
  PreparedStatement& prepared = *portal.prepared;
  // The client reads the rows by this description, so it may have columns that are new to it.
  if (prepared.statement && !portal.result) {
    session_.check_description(*prepared.statement, prepared.description,
                               portal.result_formats.formats.size() <= 1);
  }
  prepared.description.are_columns_known = true;
  ResultWriter(stream_, session_.get_settings())
      .write_row_description(portal.result ? portal.result->columns : prepared.description.columns,
                             portal.result_formats);
}

void ExtendedQuery::handle_describe(MessageReader payload) {
  if (payload.read_bytes(1) == "P") {
    const auto portal = portals_.at(payload.read_string());
    if (portal->prepared->description.schema_digest != 0 && !portal->result &&
        stream_.peek_message_type() == 'E') {
      undescribed_portal_ = portal;
    } else {
      describe_portal(*portal);
    }
    return;
  }
  const auto prepared = statements_.at(payload.read_string());
  const std::vector<Type>& types = prepared->description.parameter_types;
  prepared->description.are_parameter_types_final = true;
  prepared->description.are_columns_known = true;
  std::string parameters;
  append_integer(parameters, static_cast<std::uint16_t>(types.size()));
  for (std::size_t index = 0; index < types.size(); ++index) {
    const Oid declared = prepared->declared_oids[index];
    append_integer(parameters, declared != 0 ? declared : get_type_oid(types[index]));
  }
  stream_.write_message('t', parameters);
  ResultWriter(stream_, session_.get_settings())
      .write_row_description(prepared->description.columns, {});
}

// The protocol makes everything before a Sync one transaction. A single statement needs no block.
void ExtendedQuery::prepare_pipeline(const sql::Statement& statement) {
  if (statement.kind == sql::StatementKind::kDefinition) {
    end_pipeline();
  } else if ((statement.kind == sql::StatementKind::kQuery ||
              statement.kind == sql::StatementKind::kSet) &&
             session_.get_block_state() == session::BlockState::kIdle &&
             stream_.peek_message_type() != 'S') {
    session_.begin_implicit_block();
  }
}

void ExtendedQuery::end_pipeline() {
  ResultWriter writer(stream_, session_.get_settings());
  session_.end_implicit_block(writer);
}

void ExtendedQuery::run_portal(Portal& portal, bool owes_description) {
  PreparedStatement& prepared = *portal.prepared;
  PortalWriter writer(stream_, session_.get_settings(), portal);
  if (execute_deallocation(*prepared.statement, writer)) {
    return;
  }
  prepare_pipeline(*prepared.statement);
  try {
    session_.execute_described(
        *prepared.statement, prepared.description,
        owes_description && portal.result_formats.formats.size() <= 1,
        [&] { return decode_parameters(portal); }, writer);
    session::project_result(prepared.description.columns, *portal.result);
  } catch (SqlError& error) {
    current_sql_ = prepared.sql;
    error.position = prepared.edits.find_original_position(error.position);
    error.set_statement_offset(prepared.statement->offset);
    throw;
  }
  // Drivers expect the error of a commit from the last Execute rather than from Sync.
  if (session_.is_in_implicit_block() && stream_.peek_message_type() == 'S') {
    end_pipeline();
  }
  if (owes_description) {
    describe_portal(portal);
  }
}

void ExtendedQuery::handle_execute(MessageReader payload) {
  const std::shared_ptr<Portal> undescribed = std::exchange(undescribed_portal_, nullptr);
  const std::string name = payload.read_string();
  const std::size_t row_limit = std::max(payload.read_integer<std::int32_t>(), 0);
  const auto portal = portals_.at(name);
  if (undescribed && undescribed != portal) {
    describe_portal(*undescribed);
  }
  if (!portal->prepared->statement) {
    stream_.write_message('I');
    return;
  }
  if (!portal->result) {
    run_portal(*portal, undescribed == portal);
    // Outside a block, the next Sync closes the portal.
    if (row_limit > 0 && portal->result->rows.size() > row_limit &&
        session_.get_block_state() != session::BlockState::kIdle) {
      const std::size_t byte_count = count_bytes(portal->result->rows);
      std::vector<Row> rows = std::exchange(portal->result->rows, {});
      portals_.set_byte_count(name, portal->byte_count + byte_count);
      portal->result->rows = std::move(rows);
    }
  }
  ResultWriter writer(stream_, session_.get_settings());
  auto rows = std::span(portal->result->rows).subspan(portal->sent_row_count);
  const bool is_suspended = row_limit > 0 && rows.size() > row_limit;
  rows = is_suspended ? rows.first(row_limit) : rows;
  writer.write_rows(portal->result->columns, rows, portal->result_formats);
  portal->sent_row_count += rows.size();
  if (is_suspended) {
    stream_.write_message('s');
  } else {
    writer.write_command_complete(portal->command_tag);
    portal->result->rows = std::vector<Row>();
    portal->sent_row_count = 0;
    portals_.set_byte_count(name, portal->byte_count);
  }
}

void ExtendedQuery::handle_close(MessageReader payload) {
  if (payload.read_bytes(1) == "P") {
    portals_.erase(payload.read_string());
  } else {
    statements_.erase(payload.read_string());
  }
  stream_.write_message('3');
}

bool ExtendedQuery::execute_deallocation(const sql::Statement& statement,
                                         session::Frontend& frontend) {
  if (statement.kind != sql::StatementKind::kOther) {
    return false;
  }
  const nlohmann::json tree = get_or_throw(sql::parse_statement_tree(statement.text));
  if (tree.contains("DeallocateStmt")) {
    const std::string name = tree.front().value("name", "");
    name.empty() ? statements_.clear() : statements_.erase(name);
    frontend.send_result(name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE", {});
    return true;
  }
  if (tree.contains("DiscardStmt") && tree.front().value("target", "") == "DISCARD_ALL" &&
      session_.get_block_state() == session::BlockState::kIdle) {
    statements_.clear();
    session_.get_settings().reset_value("all");
    frontend.send_result("DISCARD ALL", {});
    return true;
  }
  return false;
}

}  // namespace firmdb::gateway
