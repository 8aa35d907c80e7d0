// Routes client requests, and holds those that wait for a compilation or a log write.
#include <boost/hana/functional/overload.hpp>

#include "shard/history_check.h"
#include "shard/leader.h"
#include "shard/state_restore.h"
#include "txn/commit_timing.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

// A request that exceeds these bounds is dropped, and its client sends it again.
constexpr std::size_t kMaxDeferredRequests = 1024;
constexpr std::size_t kMaxDeferredBytes = std::size_t{8} << 20U;
constexpr Duration kMaxDeferral = 2s;

constexpr Duration kDeferredRetryInterval = 2ms;

program::CatalogVersion get_min_catalog_version(const protocol::Request& request) {
  return std::visit(
      [](const auto& body) -> program::CatalogVersion {
        // PublishService decides for itself.
        if constexpr (requires { body.min_catalog_version; } &&
                      !std::is_same_v<decltype(body), const protocol::Publish&>) {
          return body.min_catalog_version;
        }
        return 0;
      },
      request);
}

/// Invariant (P3): a client's transaction follows its commits at the other shards of this site.
bool try_follow_siblings(const protocol::Request& request, site::LogWriter& log) {
  const auto* execute = std::get_if<protocol::Execute>(&request);
  return execute == nullptr || !execute->min_home_timestamp ||
         log.observe_client_timestamp(*execute->min_home_timestamp);
}

/// From then on `request` is refused, and its answer must not wait for a newer catalog or clock.
MonotonicTime find_overdue_time(const protocol::Request& request,
                                const site::LeaderContext& context) {
  const auto* execute = std::get_if<protocol::Execute>(&request);
  if (execute == nullptr) {
    return MonotonicTime::max();
  }
  const Duration lead = execute->is_read_only
                            ? Duration()
                            : txn::estimate_failover_lead(
                                  txn::estimate_timing(txn::measure_decider_delays(context, {})),
                                  {context, context.get_shard()}, true);
  const Instant now = context.node.now;
  const WallTime deadline =
      std::clamp(context.node.get_deadline(execute->id), now.wall, now.wall + (2 * kMaxTimeout));
  return now.monotonic + (deadline - now.wall) - std::max(lead, Duration());
}

/// The bounds on deferred requests grow with criticality, so that less critical ones cannot keep
/// a request out.
std::size_t scale_bound(std::size_t bound, const protocol::Request& request) {
  const auto* execute = std::get_if<protocol::Execute>(&request);
  return bound +
         (execute != nullptr ? bound / 8 * std::min(execute->criticality, kMaxCriticality) : 0);
}

/// A shard that needs a recovery ignores the others, as one without a leader does.
bool needs_refusal_by_service(const protocol::Request& request) {
  return !std::holds_alternative<protocol::Publish>(request) &&
         !std::holds_alternative<protocol::GetCatalog>(request) &&
         !std::holds_alternative<protocol::Scan>(request);
}

}  // namespace

void Leader::adopt_compiled_catalog() {
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  if (catalogs.has_reached(initial_catalog_version_) && catalogs.get_latest() != catalog_ &&
      !recovery_.is_loading()) {
    catalog_ = catalogs.get_latest();
    streams_.adopt_catalog(*catalog_);
    cursors_.adopt_catalog(*catalog_);
    time_rules_.adopt_catalog(catalog_);
    coordinator_.on_catalog_compiled(*catalog_);
    // A subscription looks its role up by name, which does not show that the login is void.
    absl::erase_if(acting_subscribers_, [&](const auto& subscriber) {
      const bool is_void = subscriber.second.find_role(*catalog_) == nullptr;
      if (is_void) {
        streams_.remove_peer(subscriber.first);
      }
      return is_void;
    });
  }
}

Handling Leader::dispatch_request(PeerId peer, const Login& login, protocol::Request& request) {
  if (!catalog_ || recovery_.is_loading() ||
      ((catalog_->source.version < get_min_catalog_version(request) ||
        !try_follow_siblings(request, context_.log)) &&
       context_.node.now.monotonic < find_overdue_time(request, context_))) {
    return Handling::kDeferred;
  }
  static const program::Role kUnknownRole;
  const std::optional<Error>& refusal = predecessor_check_.get_refusal();
  if (refusal) [[unlikely]] {
    if (const auto* scan = std::get_if<protocol::Scan>(&request)) {
      link_.send_reply(peer, protocol::ScanReply{.request_id = scan->request_id, .error = refusal});
    }
    if (!needs_refusal_by_service(request)) {
      return Handling::kDone;
    }
  } else if (std::holds_alternative<protocol::Define>(request) &&
             predecessor_check_.is_pending(context_.state)) {
    return Handling::kDeferred;
  }
  // Invariant: no later copy of a refused request takes effect, as after any other denial. The two
  // exempt requests report the loss of the disks.
  const bool is_refused = refusal && !std::holds_alternative<protocol::GetOutcome>(request) &&
                          !std::holds_alternative<protocol::DescribeSnapshot>(request);
  const program::Role* defined_role = is_refused ? nullptr : login.find_role(*catalog_);
  const Caller caller{peer, catalog_, defined_role != nullptr ? *defined_role : kUnknownRole,
                      login.client_id, refusal ? &*refusal : nullptr};
  Handling handling = Handling::kDone;
  std::visit(
      boost::hana::overload(
          [&](protocol::Publish& body) { handling = publishes_.handle_publish(caller, body); },
          [&](protocol::Execute& body) { handling = transactions_.handle_execute(caller, body); },
          [&](protocol::Define& body) { handling = catalog_service_.handle_define(caller, body); },
          [&](protocol::GetCatalog& body) { catalog_service_.handle_get_catalog(caller, body); },
          [&](protocol::GetOutcome& body) { outcomes_.handle_get_outcome(caller, body); },
          [&](protocol::MarkRestored& body) { outcomes_.handle_mark_restored(caller, body); },
          [&](protocol::RestoreEpisodes& body) {
            restore_episodes(context_, firings_, link_, caller, body);
          },
          [&](protocol::Subscribe& body) {
            if (login.role != login.identity) {
              acting_subscribers_[peer] = login;
            }
            handling = body.cursor.empty() || body.is_cursor_open
                           ? streams_.handle_subscribe(caller, body)
                           : cursors_.handle_open(caller, body);
          },
          [&](protocol::UpdateCursor& body) { cursors_.handle_update(caller, body); },
          [&](protocol::Unsubscribe& body) { streams_.remove_subscription(peer, body.request_id); },
          [&](protocol::Scan& body) { handling = tables_.handle_scan(caller, body); },
          [&](protocol::DescribeSnapshot& body) {
            handling = tables_.handle_describe(caller, body);
          },
          // The shard handles the other requests on any replica.
          [](auto&) {}),
      request);
  return handling;
}

void Leader::handle_client_request(PeerId peer, const Login& login, protocol::Request& request,
                                   std::size_t byte_count) {
  if (const auto* hello = std::get_if<protocol::Hello>(&request)) {
    // A client that forgot its tables for a shard that awaits its recovery could not publish to the
    // healthy ones. Until the report, it finds no leader here.
    const auto may_be_new = [&] {
      return !predecessor_check_.is_pending(context_.state) &&
             !catalog_service_.get_quorum().find_refusal();
    };
    if (!predecessor_check_.get_refusal() && !recovery_.is_loading() &&
        (context_.state.catalog.get_version() != 0 || may_be_new())) {
      report_history_loss(context_, link_, peer, *hello);
    }
    streams_.record_hello(peer);
  } else if (dispatch_request(peer, login, request) == Handling::kDeferred &&
             deferred_requests_.size() < scale_bound(kMaxDeferredRequests, request) &&
             deferred_bytes_ < scale_bound(kMaxDeferredBytes, request)) {
    deferred_requests_.push_back(
        {peer, login, std::move(request), byte_count, context_.node.now.monotonic + kMaxDeferral});
    deferred_bytes_ += byte_count;
    watch_request(deferred_requests_.back());
  }
}

void Leader::watch_request(DeferredRequest& deferred) {
  deferred.overdue_at = find_overdue_time(deferred.request, context_);
  const auto* execute = std::get_if<protocol::Execute>(&deferred.request);
  deferred.is_compiling =
      execute != nullptr && catalog_
          ? programs_.get_statements().watch_statement(catalog_->source.version, execute->text)
          : nullptr;
}

bool Leader::retry_request(DeferredRequest& deferred) {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now >= deferred.expires_at) {
    return true;
  }
  if (deferred.is_compiling && *deferred.is_compiling && now < deferred.overdue_at) {
    return false;
  }
  if (dispatch_request(deferred.peer, deferred.login, deferred.request) == Handling::kDone) {
    return true;
  }
  watch_request(deferred);
  return false;
}

MonotonicTime Leader::retry_deferred_requests() {
  const MonotonicTime now = context_.node.now.monotonic;
  const std::uint64_t completion_count = programs_.get_completion_count();
  if (std::exchange(seen_completion_count_, completion_count) != completion_count ||
      now >= retry_deferred_at_) {
    retry_deferred_at_ = now + kDeferredRetryInterval;
    deferred_requests_.remove_if([&](DeferredRequest& deferred) {
      const bool is_done = retry_request(deferred);
      deferred_bytes_ -= is_done ? deferred.byte_count : 0;
      if (!is_done && deferred.overdue_at > now) {
        retry_deferred_at_ = std::min(retry_deferred_at_, deferred.overdue_at);
      }
      return is_done;
    });
  }
  return deferred_requests_.empty() ? MonotonicTime::max() : retry_deferred_at_;
}

}  // namespace firmdb::shard
