#include "shard/cursor_service.h"

#include <absl/strings/ascii.h>

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxCursorCount = 256;
constexpr std::size_t kMaxNameBytes = 63;
constexpr std::size_t kMaxTableCount = 64;
/// Of each kind and client. The one with the lowest request id is forgotten first.
constexpr std::size_t kMaxServedRequests = 8192;
/// A client's transport keeps a copy of a request for at most kMaxTimeout.
constexpr Duration kServedRetention = 2 * kMaxTimeout;

std::optional<Error> check_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           std::string_view("-_.").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed)) {
    return std::nullopt;
  }
  return Error{Reason::kInvalidRequest,
               fmt::format("a cursor's name must be 1 to {} ASCII letters, digits, '-', '_' or '.'",
                           kMaxNameBytes)};
}

Error make_owner_error(const Caller& caller, const std::string& name) {
  return caller.make_denial(fmt::format("use cursor \"{}\", which belongs to another role", name));
}

/// A restored site cannot know which cursors the previous cluster had, or what they had left to
/// read. So each one starts with a gap, which takes the sequence number before its position.
bool has_restore_gap(const state::ShardState& state, const state::Cursor& cursor) {
  return state.outcomes.max_restored_deadline != WallTime() && !cursor.acknowledged_at &&
         cursor.next_sequence > 0;
}

/// The state::Cursor::acknowledged_at of a cursor that `request` creates and has yet to confirm.
WallTime make_creation_token(const Caller& caller, const protocol::Subscribe& request) {
  return WallTime(Duration((caller.client_id + request.request_id) % kCreationTokenCount));
}

std::uint64_t get_cursor_state(const state::Cursor& cursor, WallTime creation_token) {
  return !is_unconfirmed(cursor)                    ? protocol::CursorState::kConfirmed
         : cursor.acknowledged_at == creation_token ? protocol::CursorState::kCreatedByThisRequest
                                                    : protocol::CursorState::kUnconfirmed;
}

}  // namespace

CursorService::CursorService(site::LeaderContext& context, ClientLink& link,
                             const txn::CatalogPointer& catalog)
    : context_(context),
      link_(link),
      cursors_(context.state.cursors),
      filters_(context.state.cursor_tables),
      skipper_(context, catalog, cursors_, filters_) {
  if (const std::uint64_t max_bytes = context.node.options.cursor_retention_bytes;
      max_bytes != context.state.cursor_policy.max_bytes) {
    context.log.append_record(state::CursorPolicy{max_bytes});
  }
}

void CursorService::adopt_catalog(const program::Catalog& catalog) {
  if (check_restore_finished(catalog, context_.state)) {
    absl::erase_if(cursors_, [&](const auto& entry) {
      if (!entry.second.is_outcomes) {
        filters_.erase(entry.first);
        context_.log.append_record(state::CursorRecord{entry.first});
      }
      return !entry.second.is_outcomes;
    });
  }
  for (auto& [name, filter] : filters_) {
    if (add_table_ids(catalog, filter)) {
      context_.log.append_record(state::CursorTablesRecord{name, filter});
    }
  }
}

std::optional<Error> CursorService::check_tables(const Caller& caller,
                                                 const protocol::Subscribe& request) const {
  if (request.tables.size() >
      (request.kind == protocol::StreamKind::kChanges ? kMaxTableCount : 0)) {
    return Error{Reason::kLimitExceeded,
                 fmt::format("a cursor of the change stream names at most {} tables, not {}",
                             kMaxTableCount, request.tables.size())};
  }
  for (const auto& [name, ids] :
       make_table_filter(request.tables, get_table_filter(filters_, request.cursor))) {
    const program::Table* table = caller.catalog->find_table(name);
    if (!ids.empty()) {
      continue;
    }
    if (table == nullptr || table->kind != program::TableKind::kDurable) {
      return Error{Reason::kInvalidRequest,
                   fmt::format("table \"{:.100}\" {}", name,
                               table == nullptr ? "does not exist"
                                                : "is not durable, so it has no changes")};
    }
    if (!can_read_table(caller.role, table->id)) {
      return caller.make_denial(fmt::format("follow table \"{}\"", name));
    }
  }
  return std::nullopt;
}

void CursorService::set_tables(const Caller& caller, const protocol::Subscribe& request) {
  const state::TableFilter& previous = get_table_filter(filters_, request.cursor);
  state::TableFilter filter = make_table_filter(request.tables, previous);
  add_table_ids(*caller.catalog, filter);
  if (filter != previous) {
    context_.log.append_record(state::CursorTablesRecord{request.cursor, filter});
    filters_[request.cursor] = std::move(filter);
  }
}

CursorService::ServedRequests& CursorService::use_served_requests(const Caller& caller) {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now >= next_purge_at_) {
    next_purge_at_ = now + (kServedRetention / 8);
    absl::erase_if(served_requests_, [&](const auto& entry) {
      return now - entry.second.used_at > kServedRetention;
    });
  }
  ServedRequests& served = served_requests_[{caller.role.name, caller.client_id}];
  served.used_at = now;
  return served;
}

Handling CursorService::handle_open(const Caller& caller, const protocol::Subscribe& request) {
  const state::RecordRing& stream = get_stream(context_.state, request.kind);
  if (!stream.is_numbered() ||
      (caller.refusal == nullptr && caller.catalog->source.version < request.catalog_version &&
       check_tables(caller, request))) {
    return Handling::kDeferred;
  }
  Result<std::uint64_t> position = open_cursor(caller, request);
  if (auto* error = std::get_if<Error>(&position)) {
    send_confirmed_reply(context_.log, link_, caller.peer,
                         protocol::Acknowledgement{request.request_id, std::move(*error)});
  } else {
    const state::Cursor& cursor = cursors_.at(request.cursor);
    const bool has_gap = has_restore_gap(context_.state, cursor);
    send_confirmed_reply(context_.log, link_, caller.peer,
                         protocol::StreamBatch{.request_id = request.request_id,
                                               .first_sequence = std::get<0>(position),
                                               .missed_count = has_gap ? 1U : 0U,
                                               .origin = stream.get_origin(),
                                               .hidden_count = get_cursor_state(
                                                   cursor, make_creation_token(caller, request))});
  }
  return Handling::kDone;
}

Result<std::uint64_t> CursorService::open_cursor(const Caller& caller,
                                                 const protocol::Subscribe& request) {
  const std::string& name = request.cursor;
  const bool is_outcomes = request.kind == protocol::StreamKind::kOutcomes;
  if (caller.role.name.empty()) {
    return caller.make_denial("subscribe");
  }
  if (auto error = check_name(name)) {
    return std::move(*error);
  }
  if (auto error =
          is_outcomes ? std::nullopt : check_restore_finished(*caller.catalog, context_.state)) {
    return std::move(*error);
  }
  if (auto error = check_tables(caller, request)) {
    return std::move(*error);
  }
  auto& served = use_served_requests(caller).subscriptions;
  const bool is_copy = !served.insert(request.request_id).second;
  if (served.size() > kMaxServedRequests) {
    served.erase(served.begin());
  }
  if (const auto found = cursors_.find(name); found != cursors_.end()) {
    if (found->second.role != caller.role.name) {
      return make_owner_error(caller, name);
    }
    if (found->second.is_outcomes != is_outcomes) {
      return Error{Reason::kInvalidRequest, fmt::format("cursor \"{}\" belongs to the {} stream",
                                                        name, is_outcomes ? "change" : "outcome")};
    }
    if (!is_copy) {
      set_tables(caller, request);
    }
    return found->second.next_sequence;
  }
  if (cursors_.size() >= kMaxCursorCount) {
    return Error{Reason::kLimitExceeded,
                 fmt::format("the site already has {} cursors", kMaxCursorCount)};
  }
  Result<std::uint64_t> start =
      resolve_start_sequence(get_stream(context_.state, request.kind), request);
  if (is_copy && std::holds_alternative<std::uint64_t>(start)) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("cursor \"{}\" was dropped while the subscription started", name)};
  }
  if (const auto* sequence = std::get_if<std::uint64_t>(&start)) {
    state::Cursor& cursor = cursors_[name] = {caller.role.name, is_outcomes, *sequence};
    // Invariant: a cursor that only some shards had starts with a gap. After a restore, each does.
    // A client of version 7 would never confirm it.
    const auto session = context_.node.network.get_session_version(caller.peer);
    if (has_siblings() && !has_restore_gap(context_.state, cursor) &&
        (!session || session->peer_max_version >= kClusterVersion8)) {
      cursor.acknowledged_at = make_creation_token(caller, request);
    }
    context_.log.append_record(state::CursorRecord{name, cursor});
    set_tables(caller, request);
  }
  return start;
}

void CursorService::handle_update(const Caller& caller, const protocol::UpdateCursor& request) {
  send_confirmed_reply(
      context_.log, link_, caller.peer,
      protocol::Acknowledgement{request.request_id, update_cursor(caller, request)});
}

std::optional<Error> CursorService::update_cursor(const Caller& caller,
                                                  const protocol::UpdateCursor& request) {
  if (auto error = caller.refusal != nullptr ? *caller.refusal : check_name(request.name)) {
    return error;
  }
  auto& served = use_served_requests(caller).updates;
  if (const auto found = served.find(request.request_id); found != served.end()) {
    return found->second ? std::optional(*found->second) : std::nullopt;
  }
  if (served.size() == kMaxServedRequests) {
    if (request.request_id < served.begin()->first) {
      return Error{Reason::kInProgress,
                   fmt::format("{} later cursor updates have overtaken this one, so its outcome "
                               "is unknown",
                               kMaxServedRequests)};
    }
    served.erase(served.begin());
  }
  std::optional<Error> error = request.sequence
                                   ? acknowledge_sequence(caller, request.name, *request.sequence)
                                   : drop_cursor(caller, request.name);
  served.emplace(request.request_id, error ? std::make_unique<Error>(*error) : nullptr);
  return error;
}

std::optional<Error> CursorService::acknowledge_sequence(const Caller& caller,
                                                         const std::string& name,
                                                         std::uint64_t sequence) {
  const auto found = cursors_.find(name);
  if (found == cursors_.end()) {
    return Error{Reason::kInvalidRequest, fmt::format("cursor \"{}\" does not exist at site {}",
                                                      name, context_.get_shard())};
  }
  state::Cursor& cursor = found->second;
  if (cursor.role != caller.role.name) {
    return make_owner_error(caller, name);
  }
  const state::RecordRing& stream = get_stream(context_.state, cursor);
  const bool is_restored = context_.state.outcomes.max_restored_deadline != WallTime();
  if (sequence + (is_restored || has_siblings() ? 1 : 0) < stream.get_origin() ||
      sequence >= stream.get_end_sequence()) {
    return Error{
        Reason::kInvalidRequest,
        fmt::format("the stream of cursor \"{}\" has no record with sequence {}", name, sequence)};
  }
  // Invariant: a cursor never moves back, so a repeated or late acknowledgement is harmless.
  if (sequence >= cursor.next_sequence || has_restore_gap(context_.state, cursor)) {
    cursor.next_sequence = std::max(cursor.next_sequence, sequence + 1);
    cursor.acknowledged_at = context_.node.now.wall;
    context_.log.append_record(state::CursorRecord{name, cursor});
  } else if (is_unconfirmed(cursor)) {
    cursor.acknowledged_at.reset();
    context_.log.append_record(state::CursorRecord{name, cursor});
  }
  return std::nullopt;
}

std::optional<Error> CursorService::drop_cursor(const Caller& caller, const std::string& name) {
  const auto found = cursors_.find(name);
  if (found == cursors_.end()) {
    return std::nullopt;
  }
  if (found->second.role != caller.role.name && !caller.role.is_administrator) {
    return make_owner_error(caller, name);
  }
  cursors_.erase(found);
  filters_.erase(name);
  context_.log.append_record(state::CursorRecord{name});
  return std::nullopt;
}

}  // namespace firmdb::shard
