#include "shard/catalog_service.h"

#include "program/rule_set.h"
#include "shard/background_work.h"
#include "shard/event_service.h"
#include "txn/commit_timing.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRememberedChangeCount = 256;
constexpr std::size_t kMaxPageRuleCount = 256;
constexpr Duration kRequestInterval = 100ms;

/// How long after its first copy another copy of `request` can arrive.
Duration get_retention(const protocol::Define& request) {
  constexpr Duration kMaxNetworkDelay = 60s;
  constexpr Duration kMaxRequestTimeout = 24h * 365;
  return std::clamp(request.timeout, Duration(), kMaxRequestTimeout) + kMaxNetworkDelay;
}

std::vector<const program::Definition*> list_roles(const program::Catalog& catalog) {
  std::vector<const program::Definition*> roles;
  for (const program::Definition& definition : catalog.source.definitions) {
    if (definition.kind == program::DefinitionKind::kRole) {
      roles.push_back(&definition);
    }
  }
  return roles;
}

program::CatalogSource make_rule_page(const program::Catalog& catalog, program::RuleId first_id) {
  program::CatalogSource page{catalog.source.version, catalog.source.next_id};
  std::size_t byte_count = 0;
  for (const program::Rule* rule : catalog.rules->list_rules(first_id, kMaxPageRuleCount)) {
    page.definitions.push_back(rule->to_definition());
    byte_count += rule->sql.size();
    if (byte_count >= state::kCatalogChunkBytes) {
      break;
    }
  }
  return page;
}

/// The logged list, unless the previous writer's has arrived only with its handover.
program::RevocationList get_latest_revocations(const site::LeaderContext& context) {
  const program::RevocationList& logged = context.state.arming.get_revocations().list;
  program::RevocationList list = context.state.catalog.get_head().revocations;
  if (list.version <= logged.version) {
    return logged;
  }
  const Duration offset = context.log.get_step_free_time() - context.node.now.wall;
  for (program::Revocation& entry : list.entries) {
    const auto known =
        std::ranges::find(logged.entries, entry.version, &program::Revocation::version);
    entry.local_effective_at =
        known != logged.entries.end() ? known->local_effective_at : entry.effective_at + offset;
  }
  return list;
}

/// Call it with the last chunk of `change`, so that no site has the one without the other. Returns
/// the new list.
program::RevocationList record_revocations(site::LeaderContext& context,
                                           const sql::EncodedChange& change) {
  // Covers the time until the connected sites have the change, and their clocks' error.
  constexpr Duration kGracePeriod = 500ms;
  const state::ArmingStore& arming = context.state.arming;
  program::RevocationList list = get_latest_revocations(context);
  list.apply_changes(change.changed_rights,
                     {.version = change.version,
                      .effective_at = context.node.now.wall + kGracePeriod,
                      .local_effective_at = context.log.get_step_free_time() + kGracePeriod});
  if (list.entries != arming.get_revocations().list.entries) {
    list.version = change.version;
    context.log.append_record(list);
  }
  return list;
}

std::optional<Error> check_next_site(site::LeaderContext& context, SiteId site) {
  const ShardId shard = get_first_shard(site);
  if (!context.node.topology.contains(shard)) {
    return Error{
        Reason::kInvalidRequest,
        fmt::format("the catalog was not moved: the cluster file of site {} has no site {}",
                    context.get_site(), site)};
  }
  context.router.prepare_contact(shard);
  if (!context.router.is_reachable(shard)) {
    return Error{Reason::kSiteUnreachable,
                 fmt::format("the catalog was not moved: site {} cannot reach site {}",
                             context.get_site(), site)};
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> CatalogService::list_deadline_warnings(
    const sql::EncodedChange& change) const {
  const state::ShardList& witnesses = context_.router.get_witnesses();
  const txn::CommitTiming timing = txn::estimate_timing(
      txn::measure_decider_delays(context_, witnesses),
      witnesses.empty() ? Duration() : context_.router.get_round_trip(witnesses.front()));
  const Duration min_deadline =
      timing.vote_time +
      std::max(timing.control_lead,
               txn::estimate_failover_lead(timing, {context_, context_.get_shard()}));
  std::vector<std::string> warnings;
  for (const auto& [deadline, name] : change.shortest_deadlines) {
    if (deadline < min_deadline) {
      warnings.push_back(fmt::format("rule \"{}\" cannot commit at a second site in time: {}", name,
                                     site::describe_min_deadline(min_deadline)));
    }
  }
  return warnings;
}

std::optional<Error> CatalogService::check_request(const Caller& caller,
                                                   const protocol::Define& request) {
  const bool was_denied = std::ranges::count(denied_change_ids_, request.change_id) > 0;
  if (!was_denied && !caller.role.is_administrator) {
    denied_change_ids_.push_front(request.change_id);
    denied_change_ids_.resize(std::min(denied_change_ids_.size(), kRememberedChangeCount));
  }
  if (was_denied || !caller.role.is_administrator) {
    return caller.make_denial("change the catalog");
  }
  for (const FailureKey& key : {FailureKey(request.change_id, request.request_id),
                                FailureKey(request.change_id, std::nullopt)}) {
    if (const auto failure = failures_.find(key); failure != failures_.end()) {
      return failure->second;
    }
  }
  if (context_.node.now.wall >= request.deadline) {
    Error error{Reason::kDeadlineMissed,
                "the definitions were not applied: the request's timeout has passed"};
    // After a backward clock step, a copy can arrive before `request.deadline`.
    remember_failure(request, error, request.request_id);
    return error;
  }
  return std::nullopt;
}

std::optional<protocol::DefineReply> CatalogService::find_logged_reply(
    const protocol::Define& request) const {
  const state::CatalogHead& head = context_.state.catalog.get_head();
  protocol::DefineReply reply{.request_id = request.request_id, .writer = head.writer};
  if (context_.state.scripts.contains(request.change_id) ||
      std::ranges::count(head.change_ids, request.change_id) > 0) {
    const auto change = std::ranges::find(changes_, request.change_id, &Change::id);
    reply.catalog_version = head.version;
    reply.warnings = change != changes_.end() ? change->warnings : std::vector<std::string>();
    return reply;
  }
  reply.is_redirect = request.writer != head.writer;
  return reply.is_redirect ? std::optional(reply) : std::nullopt;
}

Handling CatalogService::handle_define(const Caller& caller, const protocol::Define& request) {
  const auto fail = [&](const Error& error) {
    link_.send_reply(caller.peer,
                     protocol::DefineReply{.request_id = request.request_id, .error = error});
    return Handling::kDone;
  };
  if (context_.get_shard() != request.writer.get_shard()) {
    return fail(
        {Reason::kInvalidRequest, fmt::format("DDL must be sent to site {}", request.writer.site)});
  }
  // Invariant: past this test, the logged head is that of every appended version.
  if (caller.catalog->source.version != appended_version_ ||
      request.writer.handover_version > appended_version_) {
    return Handling::kDeferred;
  }
  if (const std::optional<protocol::DefineReply> reply = find_logged_reply(request)) {
    link_.send_reply(caller.peer, *reply);
    return Handling::kDone;
  }
  // This follows the test above, because the script may have taken the role's privilege away.
  if (const std::optional<Error> refusal = check_request(caller, request)) {
    return fail(*refusal);
  }
  if (request.next_site.value_or(request.writer.site) != request.writer.site) {
    if (const std::optional<Error> error = check_next_site(context_, *request.next_site)) {
      remember_failure(request, *error);
      return fail(*error);
    }
    if (!context_.router.is_leader_heard(get_first_shard(*request.next_site))) {
      return Handling::kDeferred;
    }
  }
  const auto change = std::ranges::find(changes_, request.change_id, &Change::id);
  if (change == changes_.end()) {
    compile_change(caller, request);
    return Handling::kDeferred;
  }
  auto& result = *change->result;
  if (!result) {
    return Handling::kDeferred;
  }
  if (const auto* error = std::get_if<Error>(&*result)) {
    remember_failure(request, *error);
    return fail(*error);
  }
  if (const auto error = appended_version_ == 0 ? quorum_.find_refusal() : std::nullopt) {
    // The sites may still be starting. The last quarter of the timeout is for the answer.
    if (context_.node.now.wall + std::min<Duration>(request.timeout / 4, 1s) < request.deadline) {
      return Handling::kDeferred;
    }
    remember_failure(request, *error);
    return fail(*error);
  }
  const ChangePointer encoded = std::move(std::get<ChangePointer>(*result));
  if (!encoded || encoded->version != appended_version_ + 1) {
    // Another script was appended meanwhile, so this one is compiled again.
    changes_.erase(change);
    return Handling::kDeferred;
  }
  start_append(caller, request, *change, encoded);
  return Handling::kDeferred;
}

void CatalogService::start_append(const Caller& caller, const protocol::Define& request,
                                  Change& change, const ChangePointer& encoded) {
  change.warnings = list_deadline_warnings(*encoded);
  std::ranges::copy(encoded->probe_warnings, std::back_inserter(change.warnings));
  if (!context_.node.shard_counts.empty()) {
    std::ranges::copy(encoded->shard_warnings, std::back_inserter(change.warnings));
  }
  activate_version(get_definition_version());
  appended_version_ = encoded->version;
  if (encoded->is_complete) {
    appended_end_ = {encoded->version, 0};
  }
  append_rule_changes(context_.log, request.change_id,
                      {context_.node.now.wall, caller.role.name, encoded->version},
                      encoded->rule_changes,
                      [this, encoded, script = make_script_record(request),
                       writer = select_next_writer(request, encoded->version)] {
                        append_change(encoded, script, writer, 0);
                      });
}

program::CatalogWriter CatalogService::select_next_writer(const protocol::Define& request,
                                                          program::CatalogVersion version) const {
  SiteId site = request.writer.site;
  // A new cluster needs no command.
  if (version == 1) {
    for (const ShardId shard : context_.node.topology.list_shards()) {
      site = context_.node.topology[shard].is_control ? get_site(shard) : site;
    }
  }
  site = request.next_site.value_or(site);
  return site == request.writer.site ? request.writer : program::CatalogWriter{site, version};
}

void CatalogService::remember_failure(const protocol::Define& request, const Error& error,
                                      std::optional<protocol::RequestId> request_id) {
  const MonotonicTime now = context_.node.now.monotonic;
  while (!failure_expiries_.empty() && failure_expiries_.begin()->first < now) {
    failures_.erase(failure_expiries_.extract(failure_expiries_.begin()).mapped());
  }
  const FailureKey key(request.change_id, request_id);
  failures_.emplace(key, error);
  failure_expiries_.emplace(now + get_retention(request), key);
}

state::ScriptRecord CatalogService::make_script_record(const protocol::Define& request) const {
  const WallTime now = context_.log.get_step_free_time();
  return {request.change_id, now, now + get_retention(request)};
}

void CatalogService::append_change(const ChangePointer& change, const state::ScriptRecord& script,
                                   program::CatalogWriter next_writer, std::size_t offset) {
  const site::LogWriter::AtomicGroup group(context_.log);
  state::CatalogChunk chunk{appended_end_, change->bytes.substr(offset, state::kCatalogChunkBytes)};
  const std::size_t next_offset = offset + chunk.bytes.size();
  if (next_offset == change->bytes.size()) {
    std::vector<std::uint64_t> change_ids = context_.state.catalog.get_head().change_ids;
    change_ids.insert(change_ids.begin(), script.change_id);
    change_ids.resize(std::min(change_ids.size(), kRememberedChangeCount));
    chunk.head = {change->version, change->next_id, change->table_ids, std::move(change_ids),
                  next_writer};
    context_.log.append_record(script);
    program::RevocationList revocations = record_revocations(context_, *change);
    if (next_writer.handover_version == change->version) {
      chunk.head->revocations = std::move(revocations);
    }
  }
  append_chunk(chunk);
  if (!chunk.head) {
    context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                           [=, this] { append_change(change, script, next_writer, next_offset); });
  }
}

void CatalogService::compile_change(const Caller& caller, const protocol::Define& request) {
  if (!changes_.empty() && !*changes_.back().result) {
    return;
  }
  if (changes_.size() >= kRememberedChangeCount) {
    changes_.pop_front();
  }
  auto result = std::make_shared<std::optional<sql::Compiled<sql::EncodedChange>>>();
  changes_.push_back({request.change_id, result});
  compute_in_background(
      context_.background,
      [catalog = caller.catalog, script = request.script,
       compile =
           request.is_restore ? sql::compile_restore : programs_.get_compiler().compile_change,
       stored_bytes = appended_end_.offset] { return compile(catalog, script, stored_bytes); },
      [result](sql::Compiled<sql::EncodedChange> compiled) { *result = std::move(compiled); },
      std::nullopt);
}

void CatalogService::handle_get_catalog(const Caller& caller, const protocol::GetCatalog& request) {
  const txn::CatalogPointer requested =
      programs_.get_catalogs().find_version(request.min_catalog_version);
  protocol::CatalogReply reply{
      request.request_id,
      request.first_rule_id
          ? make_rule_page(requested ? *requested : *caller.catalog, *request.first_rule_id)
          : caller.catalog->source};
  std::erase_if(reply.source.definitions, [&](const program::Definition& definition) {
    return caller.role.name.empty() ||
           (definition.kind == program::DefinitionKind::kRole && !caller.role.is_administrator);
  });
  if (caller.role.name.empty()) {
    // The client takes every missing id below `next_id` for a dropped table.
    reply.source.next_id = program::kFirstDefinitionId;
  }
  link_.send_reply(caller.peer, reply, 0);
}

void CatalogService::update_role_version(const txn::CatalogPointer& catalog) {
  if (catalog == role_catalog_) {
    return;
  }
  const auto is_equal = [](const auto* left, const auto* right) { return *left == *right; };
  if (!role_catalog_ ||
      !std::ranges::equal(list_roles(*role_catalog_), list_roles(*catalog), is_equal)) {
    context_.node.role_version = catalog->source.version;
  }
  destroy_in_background(context_.background, std::vector{std::exchange(role_catalog_, catalog)});
}

void CatalogService::require_role_version(program::CatalogVersion version) {
  if (version > appended_role_version_) {
    appended_role_version_ = version;
    // Every later leader compiles the logged catalog before it serves a stream.
    if (!programs_.get_catalogs().has_reached(version)) {
      context_.log.append_record(state::RoleVersionRecord{version});
    }
  }
}

void CatalogService::handle_announcement(ShardId sender, program::CatalogVersion version) {
  if (version > appended_version_ && context_.node.now.monotonic >= next_request_at_) {
    request_chunk(sender);
  }
}

void CatalogService::request_chunk(ShardId shard) {
  next_request_at_ = context_.node.now.monotonic + kRequestInterval;
  context_.send_completion(shard, site::CatalogRequest{appended_end_});
}

void CatalogService::handle_request(ShardId sender, const site::CatalogRequest& request) {
  if (const auto chunk = context_.state.catalog.read_chunk(request.end)) {
    const SendOptions options{.lifetime = 2s,
                              .extension = LifetimeExtension::kOnceStarted,
                              .deduplication_key = kContentKey};
    if (const ClusterVersion version = context_.state.version.active; version >= kClusterVersion8) {
      context_.router.send_message(sender, site::VersionedCatalogChunk{version, *chunk}, options);
    } else {
      context_.router.send_message(sender, *chunk, options);
    }
  }
}

void CatalogService::handle_chunk(ShardId sender, const state::CatalogChunk& chunk) {
  const bool starts_newer_log =
      chunk.position.offset == 0 && chunk.position.base_version > appended_end_.base_version;
  if (chunk.position != appended_end_ && !starts_newer_log) {
    return;
  }
  complete_end_ = chunk.head ? std::nullopt : std::optional(complete_end_.value_or(appended_end_));
  append_chunk(chunk);
  if (chunk.head) {
    appended_version_ = chunk.head->version;
    next_request_at_ = {};
  } else {
    next_request_at_ = MonotonicTime::max();
    context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                           [this, sender] { request_chunk(sender); });
  }
}

// Invariant: the sender's version is active only if every shard has accepted it, or if the cluster
// has had it since its first definitions.
void CatalogService::handle_chunk(ShardId sender, const site::VersionedCatalogChunk& message) {
  activate_version(message.version);
  handle_chunk(sender, message.chunk);
}

ClusterVersion CatalogService::get_definition_version() const {
  const ClusterVersion active = context_.state.version.active;
  return appended_version_ == 0 ? std::max(active, quorum_.select_version()) : active;
}

void CatalogService::activate_version(ClusterVersion version) {
  if (version > context_.state.version.active) [[unlikely]] {
    context_.log.append_record(state::VersionRecord{version, version});
  }
}

void CatalogService::discard_partial_copy() {
  appended_end_ = std::exchange(complete_end_, std::nullopt).value_or(appended_end_);
}

void CatalogService::append_chunk(const state::CatalogChunk& chunk) {
  appended_end_ = chunk.get_end();
  context_.log.append_record(chunk);
}

}  // namespace firmdb::shard
