#include "shard/catalog_service.h"

#include "txn/commit_plan.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRememberedChangeCount = 256;
constexpr std::size_t kMaxWarningCount = 20;
constexpr Duration kRequestInterval = 100ms;

}  // namespace

std::vector<std::string> CatalogService::list_deadline_warnings(
    const program::Catalog& catalog) const {
  const state::SiteList& witnesses = context_.router.get_witnesses();
  const txn::CommitTiming timing = txn::estimate_timing(
      context_, witnesses.empty() ? Duration() : context_.router.get_round_trip(witnesses.front()),
      witnesses);
  const Duration min_deadline =
      timing.vote_time +
      std::max(timing.control_lead,
               txn::estimate_failover_lead(timing, {context_, context_.get_site()}));
  std::vector<std::string> warnings;
  for (const auto& rule : catalog.rules) {
    if (rule->constant_deadline && *rule->constant_deadline < min_deadline &&
        warnings.size() < kMaxWarningCount) {
      warnings.push_back(fmt::format("rule \"{}\" cannot commit at a second site in time: {}",
                                     rule->name, site::describe_min_deadline(min_deadline)));
    }
  }
  return warnings;
}

Handling CatalogService::handle_define(const Caller& caller, const protocol::Define& request) {
  const auto fail = [&](const Error& error) {
    link_.send_reply(caller.peer,
                     protocol::DefineReply{.request_id = request.request_id, .error = error});
    return Handling::kDone;
  };
  if (!caller.role.is_administrator) {
    return fail(caller.make_denial("change the catalog"));
  }
  if (context_.get_site() != protocol::kCatalogSite) {
    return fail({Reason::kInvalidRequest,
                 fmt::format("DDL must be sent to site {}", protocol::kCatalogSite)});
  }
  if (caller.catalog->source.version != appended_version_) {
    return Handling::kDeferred;
  }
  const state::CatalogRecord& current = *context_.state.catalog;
  if (std::ranges::count(current.change_ids, request.change_id) > 0) {
    link_.send_reply(caller.peer, protocol::DefineReply{request.request_id, appended_version_,
                                                        list_deadline_warnings(*caller.catalog)});
    return Handling::kDone;
  }
  const auto change = std::ranges::find(changes_, request.change_id, &Change::id);
  if (change == changes_.end()) {
    compile_change(caller, request);
  } else if (const auto& result = *change->result;
             result && std::holds_alternative<Error>(*result)) {
    return fail(std::get<Error>(*result));
  } else if (result) {
    // If another script was appended meanwhile, this one is not, and is compiled again.
    state::CatalogRecord record{std::get<txn::CatalogPointer>(*result)->source, current.change_ids};
    record.change_ids.insert(record.change_ids.begin(), request.change_id);
    record.change_ids.resize(std::min(record.change_ids.size(), kRememberedChangeCount));
    append_catalog(record);
    changes_.erase(change);
  }
  return Handling::kDeferred;
}

void CatalogService::compile_change(const Caller& caller, const protocol::Define& request) {
  if (!changes_.empty() && !*changes_.back().result) {
    return;
  }
  if (changes_.size() >= kRememberedChangeCount) {
    changes_.pop_front();
  }
  auto result = std::make_shared<std::optional<sql::Compiled<program::Catalog>>>();
  changes_.push_back({request.change_id, result});
  compute_in_background(
      background_,
      [catalog = caller.catalog, script = request.script, compiler = compiler_] {
        return compiler.apply_definitions(*catalog, script);
      },
      [result](sql::Compiled<program::Catalog> compiled) { *result = std::move(compiled); });
}

void CatalogService::handle_get_catalog(const Caller& caller, const protocol::GetCatalog& request) {
  protocol::CatalogReply reply{request.request_id, caller.catalog->source};
  std::erase_if(reply.source.definitions, [&](const program::Definition& definition) {
    return caller.role.name.empty() ||
           (definition.kind == program::DefinitionKind::kRole && !caller.role.is_administrator);
  });
  link_.send_reply(caller.peer, reply, 0);
}

void CatalogService::handle_announcement(SiteId sender, program::CatalogVersion version) {
  if (version > appended_version_ && context_.node.now.monotonic >= next_request_at_) {
    next_request_at_ = context_.node.now.monotonic + kRequestInterval;
    context_.send_completion(sender, site::CatalogRequest{});
  }
}

void CatalogService::send_catalog(SiteId site) {
  context_.router.send_message(site, *context_.state.catalog, {.lifetime = 2s});
}

void CatalogService::append_catalog(const state::CatalogRecord& record) {
  if (record.source.version > appended_version_) {
    appended_version_ = record.source.version;
    next_request_at_ = {};
    context_.log.append_record(record);
  }
}

}  // namespace firmdb::shard
