#include "shard/publish_queue.h"

#include "rules/table_backlogs.h"

namespace firmdb::shard {
namespace {

constexpr std::ptrdiff_t kQuantumBytes = 4096;
constexpr std::size_t kRanked = 0;
constexpr std::size_t kUnranked = 1;

}  // namespace

void PublishQueue::push_request(QueuedPublish publish, Criticality rank) {
  if (!request_ids_.emplace(publish.peer, publish.request.request_id).second) {
    return;
  }
  if (!tables_.contains(publish.table)) {
    std::array<std::optional<std::uint64_t>, 2> least_bytes;
    for (const auto& [id, other] : tables_) {
      for (const std::size_t kind : {kRanked, kUnranked}) {
        if (kind == kUnranked || other.rank == rank) {
          least_bytes[kind] =
              std::min(least_bytes[kind].value_or(UINT64_MAX), other.served_bytes[kind]);
        }
      }
    }
    tables_[publish.table].served_bytes = {least_bytes[kRanked].value_or(0),
                                           least_bytes[kUnranked].value_or(0)};
  }
  TableQueue& table = tables_[publish.table];
  ClientQueue& client = table.clients[publish.peer];
  table.rank = rank;
  for (std::size_t* byte_count : {&client.byte_count, &table.byte_count, &byte_count_}) {
    *byte_count += publish.get_byte_count();
  }
  client.requests.push_back(std::move(publish));
}

bool PublishQueue::has_request(TablePredicate is_ready) const {
  return std::ranges::any_of(tables_, [&](const auto& table) { return is_ready(table.first); });
}

bool PublishQueue::has_backlog(program::TableId table, PeerId peer,
                               MonotonicTime queued_before) const {
  const auto queue = tables_.find(table);
  if (queue == tables_.end()) {
    return false;
  }
  const auto client = queue->second.clients.find(peer);
  return client != queue->second.clients.end() && client->second.requests.size() > 1 &&
         client->second.requests.front().queued_at < queued_before;
}

std::optional<QueuedPublish> PublishQueue::pop_request(TablePredicate is_ready) {
  if (!has_request(is_ready)) {
    return std::nullopt;
  }
  const std::size_t kind = unranked_credit_bytes_ > 0 ? kUnranked : kRanked;
  const auto table = std::ranges::min_element(tables_, {}, [&](const auto& entry) {
    const TableQueue& queue = entry.second;
    return std::tuple(!is_ready(entry.first), kind == kRanked ? -int{queue.rank} : 0,
                      queue.served_bytes[kind]);
  });
  TableQueue& queue = table->second;
  // Deficit round robin.
  auto client = queue.clients.lower_bound(queue.next_peer);
  for (;; ++client) {
    client = client != queue.clients.end() ? client : queue.clients.begin();
    if (client->second.credit_bytes >= 0) {
      break;
    }
    client->second.credit_bytes += kQuantumBytes;
  }
  const auto byte_count =
      static_cast<std::ptrdiff_t>(client->second.requests.front().get_byte_count());
  client->second.credit_bytes -= byte_count;
  queue.next_peer = PeerId{static_cast<std::underlying_type_t<PeerId>>(client->first) +
                           (client->second.requests.size() == 1 ? 1 : 0)};
  queue.served_bytes[kind] += byte_count;
  unranked_credit_bytes_ +=
      kind == kRanked ? byte_count / std::ptrdiff_t{rules::kUnrankedShareDivisor - 1} : -byte_count;
  return take_request(table, client);
}

std::optional<QueuedPublish> PublishQueue::pop_excess() {
  if (byte_count_ <= kMaxBytes) {
    return std::nullopt;
  }
  const auto get_byte_count = [](const auto& entry) { return entry.second.byte_count; };
  const auto table = std::ranges::max_element(tables_, {}, get_byte_count);
  return take_request(table, std::ranges::max_element(table->second.clients, {}, get_byte_count));
}

QueuedPublish PublishQueue::take_request(TableMap::iterator table,
                                         std::map<PeerId, ClientQueue>::iterator client) {
  QueuedPublish publish = std::move(client->second.requests.front());
  client->second.requests.pop_front();
  request_ids_.erase({publish.peer, publish.request.request_id});
  for (std::size_t* byte_count :
       {&client->second.byte_count, &table->second.byte_count, &byte_count_}) {
    *byte_count -= publish.get_byte_count();
  }
  if (client->second.requests.empty()) {
    table->second.clients.erase(client);
  }
  if (table->second.clients.empty()) {
    tables_.erase(table);
  }
  return publish;
}

}  // namespace firmdb::shard
