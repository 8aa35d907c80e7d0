#include "site/read_batcher.h"

namespace firmdb::site {
namespace {

template <typename Body, typename Batch>
void send_batch(LeaderPort& port, Batch&& batch, const ReadBatcher::Route& route) {
  if constexpr (std::is_same_v<Body, Read>) {
    port.send_request(route.shard, std::forward<Batch>(batch), route.criticality, route.deadline);
  } else if (std::is_same_v<Body, ReadReply> || route.is_payload) {
    port.send_payload(route.shard, std::forward<Batch>(batch), route.criticality, route.deadline,
                      route.deduplication_key);
  } else {
    port.send_completion(route.shard, std::forward<Batch>(batch), route.criticality);
  }
}

}  // namespace

template <typename Body>
void ReadBatcher::send_body(ByteView body, const Route& route) {
  // The site's messages to itself are handled within the poll.
  if (route.shard == port_.get_shard() || !route.can_share || route.is_payload ||
      body.size() > kMaxBatchBytes) {
    ReadBatch<Body> batch;
    batch.add_body(body);
    send_batch<Body>(port_, std::move(batch), route);
    return;
  }
  auto& [batches, open_count] = std::get<BatchList<Body>>(lists_);
  auto open = std::find_if(batches.begin(), batches.begin() + open_count, [&](const auto& other) {
    return other.route.shard == route.shard && other.route.criticality == route.criticality;
  });
  if (open == batches.begin() + open_count) {
    if (open_count == batches.size()) {
      batches.push_back({.batch = {.is_shared = true}});
    }
    open = batches.begin() + open_count++;
    open->route = {route.shard, route.criticality};
  } else if (open->batch.bodies.size() + body.size() > kMaxBatchBytes) {
    send_batch<Body>(port_, open->batch, open->route);
    open->batch.bodies.clear();
    open->route.deadline = {};
  }
  open->route.deadline = std::max(open->route.deadline, route.deadline);
  open->batch.add_body(body);
}

template void ReadBatcher::send_body<Read>(ByteView body, const Route& route);
template void ReadBatcher::send_body<ReadReply>(ByteView body, const Route& route);
template void ReadBatcher::send_body<Validate>(ByteView body, const Route& route);
template void ReadBatcher::send_body<Validated>(ByteView body, const Route& route);

template <typename Body>
void ReadBatcher::flush_list(BatchList<Body>& list) {
  for (OpenBatch<Body>& open : std::span(list.batches).first(std::exchange(list.open_count, 0))) {
    send_batch<Body>(port_, open.batch, open.route);
    open.batch.bodies.clear();
  }
}

void ReadBatcher::flush_batches() {
  std::apply([&](auto&... list) { (flush_list(list), ...); }, lists_);
}

}  // namespace firmdb::site
