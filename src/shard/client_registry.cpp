#include "shard/client_registry.h"

#include <numeric>

#include "shard/client_forwarder.h"

namespace firmdb::shard {
namespace {

/// A batch takes under 200 us to encrypt and transmit, and so under half of the thread's time.
constexpr std::size_t kAnnouncementBatchSize = 32;
constexpr Duration kAnnouncementInterval = std::chrono::microseconds(400);

}  // namespace

void ClientRegistry::set_login(PeerId peer, Login login) {
  login.rank = std::min(login.rank, protocol::kMaxClientRank);
  Login& stored = logins_[peer];
  if (stored.rank != login.rank || stored.role.empty() != login.role.empty()) {
    remove_from_ranks(peer, stored);
    if (!login.role.empty()) {
      accepted_.insert(make_key(peer, login));
      client_counts_by_rank_.at(login.rank) += ClientForwarder::is_forwarded(peer) ? 0 : 1;
    }
  }
  stored = std::move(login);
}

void ClientRegistry::remove_from_ranks(PeerId peer, const Login& login) {
  if (accepted_.erase(make_key(peer, login)) > 0) {
    client_counts_by_rank_.at(login.rank) -= ClientForwarder::is_forwarded(peer) ? 0 : 1;
  }
}

bool ClientRegistry::remove_connection(PeerId peer) {
  const auto node = logins_.extract(peer);
  if (node) {
    remove_from_ranks(peer, node.mapped());
  }
  return !node.empty();
}

const Login* ClientRegistry::find_login(PeerId peer) const {
  const auto found = logins_.find(peer);
  return found != logins_.end() ? &found->second : nullptr;
}

void ClientRegistry::visit_logins(absl::FunctionRef<void(const Login&)> visitor) const {
  for (const auto& [peer, login] : logins_) {
    visitor(login);
  }
}

std::int64_t ClientRegistry::count_clients(protocol::ClientRank min_rank) const {
  return std::reduce(client_counts_by_rank_.begin() + min_rank, client_counts_by_rank_.end());
}

Duration ClientRegistry::get_hello_interval(protocol::ClientRank rank) const {
  return std::clamp(count_clients(rank) * hello_interval_per_client_, protocol::kMinHelloInterval,
                    protocol::kMaxHelloInterval);
}

void ClientRegistry::start_announcement(std::size_t max_count) {
  next_announced_key_ = {-protocol::kMaxClientRank, PeerId{}};
  remaining_announcement_count_ = max_count;
  next_batch_time_ = MonotonicTime::min();
}

MonotonicTime ClientRegistry::continue_announcement(
    MonotonicTime now, absl::FunctionRef<void(PeerId, const Login&)> announce) {
  if (remaining_announcement_count_ == 0) [[likely]] {
    return MonotonicTime::max();
  }
  if (now < next_batch_time_) {
    return next_batch_time_;
  }
  const std::size_t batch_size = std::min(kAnnouncementBatchSize, remaining_announcement_count_);
  auto next = accepted_.lower_bound(next_announced_key_);
  for (std::size_t count = 0; count < batch_size && next != accepted_.end(); ++count, ++next) {
    announce(next->second, logins_.at(next->second));
  }
  if (next == accepted_.end()) {
    remaining_announcement_count_ = 0;
    return MonotonicTime::max();
  }
  remaining_announcement_count_ -= batch_size;
  next_announced_key_ = *next;
  next_batch_time_ = now + kAnnouncementInterval;
  return next_batch_time_;
}

}  // namespace firmdb::shard
