// Client connections, and the requests that do not need the leader's components.
#include "shard/history_check.h"
#include "shard/replicated_shard.h"
#include "txn/failover_time.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxChangingClientCount = 1024;
constexpr std::size_t kMaxEarlyRequestCount = 1024;
constexpr std::size_t kMaxEarlyRequestBytes = std::size_t{1} << 20U;
/// A follower tells only its clients of the highest ranks of a new term. The others, if the leader
/// cannot tell them, ask when they have a request.
constexpr std::size_t kMaxFollowerAnnouncementCount = 256;
/// The cost of one announcement in Shard::get_work_count().
constexpr std::uint64_t kAnnouncementWorkCount = 5;

}  // namespace

void ReplicatedShard::on_connect(PeerId peer, std::string_view identity, Instant now) {
  if (!is_node(peer)) {
    clients_.set_login(peer, {std::string(identity)});
  } else {
    link_checker_.record_contact(to_node_id(peer).get_shard(), now.monotonic);
  }
}

void ReplicatedShard::on_disconnect(PeerId peer, Instant /*now*/) {
  if (is_node(peer)) {
    router_.on_session_closed(to_node_id(peer).get_shard());
  } else if (clients_.remove_connection(peer) && leader_) {
    leader_->remove_client(peer);
  }
}

bool ReplicatedShard::forward_client_request(PeerId peer, ByteView message) {
  const Login* const login = clients_.find_login(peer);
  const ReplicaIndex leader = replica_.get_leader().value_or(node_.id.replica);
  return login != nullptr &&
         forwarder_.forward_request(peer, *login, message,
                                    leader != node_.id.replica
                                        ? std::optional(make_node_id(node_.id.get_shard(), leader))
                                        : std::nullopt);
}

bool ReplicatedShard::handle_forwarded_message(NodeId sender, ByteView message) {
  std::optional<ClientForwarder::Request> request;
  if (!forwarder_.handle_message(sender, message, node_.now.monotonic, request)) {
    return false;
  }
  if (!request) {
    return true;
  }
  clients_.set_login(request->peer, std::move(request->login));
  return handle_client_message(request->peer, request->envelope, request->is_lookup);
}

bool ReplicatedShard::handle_client_message(PeerId peer, ByteView message, bool is_lookup) {
  const Login* const login = clients_.find_login(peer);
  if (login == nullptr || message.size() > protocol::kMaxRestoreRequestBytes) {
    return false;
  }
  auto envelope = decode_bytes<protocol::Envelope<protocol::Request>>(message);
  if (!envelope) {
    return false;
  }
  protocol::Request& request = envelope->body;
  if (message.size() >
      std::visit([](const auto& body) { return protocol::get_max_request_bytes(body); }, request)) {
    return false;
  }
  if (const auto* execute = std::get_if<protocol::Execute>(&request);
      is_lookup && (execute == nullptr || !leader_ || leader_->has_transaction(execute->id))) {
    return true;
  }
  if (const auto* hello = std::get_if<protocol::Hello>(&request)) {
    handle_hello(peer, *login, *hello);
    if (leader_) {
      leader_->handle_client_request(peer, *clients_.find_login(peer), request, message.size());
    }
  } else if (login->role.empty()) {
    return true;
  } else if (const auto* status_request = std::get_if<protocol::GetStatus>(&request)) {
    protocol::StatusReply status = get_status();
    status.request_id = status_request->request_id;
    if (!status.rule_warnings.empty()) {
      const program::Role* role = login->find_role(*programs_.get_catalogs().get_latest());
      if (role == nullptr || !can_read_table(*role, program::kRuleWarningsTable)) {
        status.rule_warnings.clear();
      }
    }
    if (extend_status_) {
      extend_status_(status);
    }
    make_link().send_reply(peer, status);
  } else if (!leader_ || is_rollback_suspected_ || envelope->term != replica_.get_term()) {
    const bool is_early = is_awaiting_first_commit() && envelope->term == replica_.get_term();
    if (!is_early || !buffer_early_request(peer, message)) {
      // A client that is told of no leader repeats its requests when this replica serves.
      protocol::LeaderInfo info = make_leader_info(*login);
      info.is_leader = info.is_leader && !is_early;
      make_link().send_reply(peer, info, 0);
    }
  } else if (lacks_history(*state_, login->history)) {
    // This leader is deposed, or it reports the loss after the next Hello.
  } else if (const auto* transfer = std::get_if<protocol::TransferLeadership>(&request)) {
    handle_transfer(peer, *login, *transfer);
  } else if (const auto* change = std::get_if<protocol::ChangeReplicas>(&request)) {
    handle_replica_change(peer, *login, *change);
  } else if (const auto* advance = std::get_if<protocol::AdvanceVersion>(&request)) {
    handle_version_change(peer, *login, *advance);
  } else if (const auto* step = std::get_if<protocol::RecoveryStep>(&request)) {
    handle_recovery_step(peer, *login, *step);
  } else {
    leader_->handle_client_request(peer, *login, request, message.size());
  }
  return true;
}

void ReplicatedShard::announce_term() {
  announced_term_ = replica_.get_term();
  announced_writer_ = state_->catalog.get_head().writer;
  const bool is_follower = replica_.get_leader().value_or(node_.id.replica) != node_.id.replica;
  clients_.start_announcement(is_follower ? kMaxFollowerAnnouncementCount : SIZE_MAX);
  continue_announcement();
}

MonotonicTime ReplicatedShard::continue_announcement() {
  // A repeated announcement makes idle clients prefer this shard until they hear the others.
  if (leader_ && sibling_monitor_.detect_outage(node_, router_)) [[unlikely]] {
    clients_.start_announcement(SIZE_MAX);
  }
  return clients_.continue_announcement(
      node_.now.monotonic, [this](PeerId peer, const Login& login) {
        make_link().send_reply(peer, make_leader_info(login), kControlPriority);
        report_home_state(peer);
        node_.work_count += kAnnouncementWorkCount;
      });
}

void ReplicatedShard::report_home_state(PeerId peer) {
  if (const auto report = leader_ ? find_home_report(node_, router_) : std::nullopt) [[unlikely]] {
    make_link().send_reply(peer, *report, kControlPriority);
  }
}

void ReplicatedShard::announce_election() {
  if (announced_term_ >= replica_.get_term() || replica_.get_leader() != node_.id.replica) {
    return;
  }
  // Clients set their clocks by a leader's. After a start or a step, only the log gives steady
  // time.
  const bool has_steady_time =
      node_.steps.is_continuous() &&
      node_.steps.get_offset() <= state_->clock.step_offset + node_.options.max_clock_error;
  if (has_steady_time && !has_pending_work() &&
      router_.get_replica_round_trip(node_.id.get_shard()) > Duration()) {
    elected_term_ = replica_.get_term();
    announce_term();
  }
}

bool ReplicatedShard::is_awaiting_first_commit() const {
  return elected_term_ == replica_.get_term() && replica_.get_leader() == node_.id.replica;
}

bool ReplicatedShard::buffer_early_request(PeerId peer, ByteView message) {
  if (early_requests_.size() == kMaxEarlyRequestCount ||
      early_request_bytes_ + message.size() > kMaxEarlyRequestBytes) {
    return false;
  }
  early_requests_.emplace_back(peer, message);
  early_request_bytes_ += message.size();
  return true;
}

void ReplicatedShard::handle_early_requests() {
  early_request_bytes_ = 0;
  for (const auto& [peer, message] : std::exchange(early_requests_, {})) {
    handle_client_message(peer, message);
  }
}

bool ReplicatedShard::is_administrator(const std::string& role) const {
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  const program::Role* defined =
      catalogs.has_reached(0) ? catalogs.get_latest()->find_role(role) : nullptr;
  return role == program::kAdministratorRole || (defined != nullptr && defined->is_administrator);
}

// Invariant (P1): a client repeats no request at a log that lacks its history. The replica drops
// such a request only until the next Hello, and a delayed copy can arrive after that.
protocol::LeaderInfo ReplicatedShard::make_leader_info(const Login& login) const {
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  const bool is_early = is_awaiting_first_commit();
  // Before its first commit, a leader has not applied all entries that a client has seen.
  const bool is_serving =
      is_early ? !has_other_incarnation(*state_, login.history)
               : is_leader() && !is_rollback_suspected_ && !lacks_history(*state_, login.history);
  return {.is_leader = is_serving,
          .steady_time = node_.get_steady_time(),
          .catalog_version = catalogs.has_reached(0) ? catalogs.get_latest()->source.version : 0,
          .error = find_outage(),
          .min_timeout = txn::estimate_min_timeout(node_, router_),
          .step_offset = is_early ? state_->clock.step_offset : node_.steps.get_offset(),
          .layout = configured_layout_,
          .hello_interval = clients_.get_hello_interval(login.role.empty() ? 0 : login.rank),
          .shard_count = node_.topology.get_shard_count(node_.id.site),
          .catalog_writer = state_->catalog.get_head().writer};
}

void ReplicatedShard::handle_hello(PeerId peer, Login login, const protocol::Hello& hello) {
  std::optional<Error> error;
  if (!hello.role.empty() && hello.role != login.identity && !is_administrator(login.identity)) {
    error = {Reason::kPermissionDenied,
             fmt::format("role \"{}\" may not act as another role", login.identity)};
  } else if (login.role.empty() && clients_.count_clients() >= node_.options.max_client_count) {
    error = {Reason::kLimitExceeded,
             fmt::format("site {} refuses further clients: it has max_client_count ({})",
                         node_.id.site, node_.options.max_client_count)};
  }
  login.role = hello.role.empty() ? login.identity : hello.role;
  if (error) {
    login.role.clear();
  }
  login.role_id = hello.role_id;
  login.history = hello.history;
  login.client_id = hello.client_id;
  login.rank = std::min(hello.rank, protocol::kMaxClientRank);
  clients_.set_login(peer, login);

  protocol::LeaderInfo reply = make_leader_info(login);
  reply.hello_sent_at = hello.sent_at;
  if (error) {
    reply.error = std::move(error);
  }
  if (leader_ && !is_rollback_suspected_ && !lacks_history(*state_, hello.history)) {
    reply.history = make_history_mark(*state_);
  }
  if (leader_) {
    check_client_history(login);
  }
  make_link().send_hello_reply(peer, reply, hello.is_best_effort);
  if (!reply.error) {
    report_home_state(peer);
  }
}

bool ReplicatedShard::may_administer(const Login& login) const {
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  return is_administrator(login.role) &&
         (!catalogs.has_reached(0) || login.find_role(*catalogs.get_latest()) != nullptr);
}

void ReplicatedShard::handle_replica_change(PeerId peer, const Login& login,
                                            const protocol::ChangeReplicas& request) {
  if (replica_change_ids_.size() > kMaxChangingClientCount) {
    replica_change_ids_.erase(replica_change_ids_.begin());
  }
  const auto is_valid = [](ReplicaIndex replica) { return replica < kMaxReplicaCount; };
  protocol::Acknowledgement reply{request.request_id};
  if (!may_administer(login)) {
    reply.error = {Reason::kPermissionDenied, "only an administrator may change replicas"};
  } else if (!std::ranges::all_of(request.added, is_valid) ||
             !std::ranges::all_of(request.removed, is_valid) ||
             !(make_replica_set(request.added) & make_replica_set(request.removed)).empty()) {
    reply.error = {Reason::kInvalidRequest,
                   fmt::format("added and removed must be different replicas from 0 to {}",
                               kMaxReplicaCount - 1)};
  } else if (protocol::RequestId& latest_id = replica_change_ids_[login.client_id];
             std::exchange(latest_id, std::max(latest_id, request.request_id)) >=
             request.request_id) {
    // A late duplicate would undo a later change.
  } else if (std::optional<std::string> reason = replica_.change_members(
                 {make_replica_set(request.added), make_replica_set(request.removed)})) {
    reply.error = {Reason::kInvalidRequest, std::move(*reason)};
  }
  make_link().send_reply(peer, reply);
}

void ReplicatedShard::handle_version_change(PeerId peer, const Login& login,
                                            const protocol::AdvanceVersion& request) {
  protocol::Acknowledgement reply{request.request_id};
  if (!may_administer(login)) {
    reply.error = {Reason::kPermissionDenied, "only an administrator may finalize an upgrade"};
  } else if (std::optional<std::string> reason = versions_.find_refusal(
                 request, state_->version, replica_.get_configuration().get_members())) {
    reply.error = {Reason::kInvalidRequest, std::move(*reason)};
  } else {
    leader_->record_version(
        {request.version, request.should_activate ? request.version : state_->version.active});
  }
  make_link().send_reply(peer, reply);
}

void ReplicatedShard::handle_transfer(PeerId peer, const Login& login,
                                      const protocol::TransferLeadership& request) {
  protocol::Acknowledgement reply{request.request_id};
  if (!may_administer(login)) {
    reply.error = {Reason::kPermissionDenied, "only an administrator may transfer leadership"};
  } else if (request.target && !node_.voters.contains(*request.target)) {
    reply.error = {Reason::kInvalidRequest, fmt::format("site {} has no replica {} that votes",
                                                        node_.id.get_shard(), *request.target)};
  } else {
    replica_.transfer_leadership(request.target);
  }
  make_link().send_reply(peer, reply);
}

}  // namespace firmdb::shard
