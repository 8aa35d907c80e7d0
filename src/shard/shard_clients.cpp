// Client connections, and the requests that do not need the leader's components.
#include "shard/history_check.h"
#include "shard/replicated_shard.h"
#include "txn/failover_time.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxEarlyRequestCount = 1024;
constexpr std::size_t kMaxEarlyRequestBytes = std::size_t{1} << 20U;

}  // namespace

void ReplicatedShard::on_connect(PeerId peer, std::string_view identity, Instant now) {
  if (!is_node(peer)) {
    connections_[peer] = {std::string(identity)};
  } else {
    link_checker_.record_contact(to_node_id(peer).get_shard(), now.monotonic);
  }
}

void ReplicatedShard::on_disconnect(PeerId peer, Instant /*now*/) {
  if (is_node(peer)) {
    router_.on_session_closed(to_node_id(peer).get_shard());
  } else if (connections_.erase(peer) > 0 && leader_) {
    leader_->remove_client(peer);
  }
}

bool ReplicatedShard::forward_client_request(PeerId peer, ByteView message) {
  const auto connection = connections_.find(peer);
  const ReplicaIndex leader = replica_.get_leader().value_or(node_.id.replica);
  return connection != connections_.end() &&
         forwarder_.forward_request(peer, connection->second, message,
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
  connections_[request->peer] = std::move(request->login);
  return handle_client_message(request->peer, request->envelope, request->is_lookup);
}

bool ReplicatedShard::handle_client_message(PeerId peer, ByteView message, bool is_lookup) {
  const auto connection = connections_.find(peer);
  if (connection == connections_.end() || message.size() > protocol::kMaxRestoreRequestBytes) {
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
    handle_hello(peer, connection->second, *hello);
    if (leader_) {
      leader_->handle_client_request(peer, connection->second, request, message.size());
    }
  } else if (connection->second.role.empty()) {
    return true;
  } else if (const auto* status_request = std::get_if<protocol::GetStatus>(&request)) {
    protocol::StatusReply status = get_status();
    status.request_id = status_request->request_id;
    if (!status.rule_warnings.empty()) {
      const program::Role* role =
          connection->second.find_role(*programs_.get_catalogs().get_latest());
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
      protocol::LeaderInfo info = make_leader_info();
      info.is_leader = info.is_leader && !is_early;
      make_link().send_reply(peer, info, 0);
    }
  } else if (lacks_history(*state_, connection->second.history)) {
    // This leader is deposed, or it reports the loss after the next Hello.
  } else if (const auto* transfer = std::get_if<protocol::TransferLeadership>(&request)) {
    handle_transfer(peer, connection->second, *transfer);
  } else {
    leader_->handle_client_request(peer, connection->second, request, message.size());
  }
  return true;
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

protocol::LeaderInfo ReplicatedShard::make_leader_info() const {
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  const bool is_early = is_awaiting_first_commit();
  return {.is_leader = (is_leader() && !is_rollback_suspected_) || is_early,
          .steady_time = node_.get_steady_time(),
          .catalog_version = catalogs.has_reached(0) ? catalogs.get_latest()->source.version : 0,
          .min_timeout = txn::estimate_min_timeout(node_, router_),
          .step_offset = is_early ? state_->clock.step_offset : node_.steps.get_offset(),
          .layout = configured_layout_};
}

void ReplicatedShard::handle_hello(PeerId peer, Connection& connection,
                                   const protocol::Hello& hello) {
  protocol::LeaderInfo reply = make_leader_info();
  reply.hello_sent_at = hello.sent_at;
  connection.role = hello.role.empty() ? connection.identity : hello.role;
  connection.role_id = hello.role_id;
  connection.history = hello.history;
  connection.client_id = hello.client_id;
  if (leader_ && !is_rollback_suspected_) {
    if (lacks_history(*state_, hello.history)) {
      reply.is_leader = false;
    } else {
      reply.history = make_history_mark(*state_);
    }
  }
  if (connection.role != connection.identity && !is_administrator(connection.identity)) {
    connection.role.clear();
    reply.error = {Reason::kPermissionDenied,
                   fmt::format("role \"{}\" may not act as another role", connection.identity)};
  }
  if (leader_) {
    check_client_history(connection);
  }
  make_link().send_reply(peer, reply, kControlPriority);
}

void ReplicatedShard::handle_transfer(PeerId peer, const Connection& connection,
                                      const protocol::TransferLeadership& request) {
  protocol::Acknowledgement reply{request.request_id};
  const txn::CatalogCache& catalogs = programs_.get_catalogs();
  if (!is_administrator(connection.role) ||
      (catalogs.has_reached(0) && connection.find_role(*catalogs.get_latest()) == nullptr)) {
    reply.error = {Reason::kPermissionDenied, "only an administrator may transfer leadership"};
  } else if (request.target >= node_.get_own_topology().replica_locations.size()) {
    reply.error = {Reason::kInvalidRequest,
                   fmt::format("site {} has no replica {}", node_.id.get_shard(), *request.target)};
  } else {
    replica_.transfer_leadership(request.target);
  }
  make_link().send_reply(peer, reply);
}

}  // namespace firmdb::shard
