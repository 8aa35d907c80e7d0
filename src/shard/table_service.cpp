#include "shard/table_service.h"

#include "participant/read_service.h"
#include "program/key.h"
#include "program/missing_data.h"

namespace firmdb::shard {

std::optional<Error> TableService::check_scan(const Caller& caller, const protocol::Scan& request,
                                              const program::Table* table) {
  if (table == nullptr || table->kind == program::TableKind::kSystem) {
    return make_unknown_table_error("table", request.table);
  }
  if (!can_read_table(caller.role, table->id)) {
    return caller.make_denial(fmt::format("read \"{}\"", table->name));
  }
  if ((request.table_id != 0 && request.table_id != table->id) ||
      (!request.start_key.empty() &&
       !request.start_key.starts_with(program::make_table_prefix(table->id)))) {
    return Error{Reason::kConflict,
                 fmt::format("table \"{}\" was replaced during the scan", table->name)};
  }
  if (!context_.log.observe_client_timestamp(request.timestamp)) {
    return Error{Reason::kInvalidRequest, "the scan's timestamp is in the future"};
  }
  if (!context_.log.retain_snapshot(request.timestamp, protocol::kScanRetention)) {
    return Error{Reason::kConflict, "the scan's timestamp is no longer readable"};
  }
  return std::nullopt;
}

Handling TableService::handle_scan(const Caller& caller, protocol::Scan& request) {
  if (request.table_id >= caller.catalog->source.next_id) {
    return Handling::kDeferred;
  }
  if (request.timestamp == Timestamp{}) {
    request.timestamp = context_.log.assign_timestamp();
  }
  const program::Table* table = caller.catalog->find_table(request.table);
  protocol::ScanReply reply{
      request.request_id, request.timestamp, {}, {}, check_scan(caller, request, table)};
  if (reply.error) {
    link_.send_reply(caller.peer, reply);
    return Handling::kDone;
  }
  reply.table_id = table->id;
  reply.site_count = context_.node.get_site_count();
  const program::Key prefix = program::make_table_prefix(table->id);
  const program::KeyRange range{std::max(prefix, request.start_key),
                                program::make_prefix_end(prefix)};
  participant::RangeRead read{context_.state.rows,
                              participant::Reader::make_snapshot({}, request.timestamp)};
  std::vector<program::StoredRow> rows;
  read.read_range(range, 0, &rows);
  context_.node.charge_rows(read.cost, 0);
  if (read.failure) {
    reply.error = {Reason::kConflict,
                   "the table was dropped, or the scan's timestamp is no longer readable"};
  } else if (!read.blockers.empty()) {
    return Handling::kDeferred;
  } else {
    for (program::StoredRow& row : rows) {
      reply.rows.push_back(program::to_visible_row(*table, std::move(row.row)));
    }
    reply.next_key = read.continuation ? read.continuation->next_key : program::Key();
  }
  context_.log.run_after(
      make_read_barrier(context_.log, read, context_.log.request_confirmation()),
      [this, peer = caller.peer, reply = std::move(reply)] { link_.send_reply(peer, reply, 0); });
  return Handling::kDone;
}

}  // namespace firmdb::shard
