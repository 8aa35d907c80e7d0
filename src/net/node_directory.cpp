#include "net/node_directory.h"

#include <system_error>

namespace firmdb::net {
namespace {

constexpr Duration kLookupInterval = std::chrono::seconds(1);
/// Further names of a new directory are looked up when their nodes are first needed.
constexpr std::size_t kMaxEagerLookupCount = 256;

}  // namespace

NodeDirectory::NodeDirectory(LoopContext& context)
    : context_(context), family_(context.socket.get_address().get_family()) {
  receiver_->directory = this;
  replace_entries(context.options.directory);
}

NodeDirectory::~NodeDirectory() {
  const std::lock_guard lock(receiver_->mutex);
  receiver_->directory = nullptr;
}

std::vector<NodeId> NodeDirectory::replace_entries(const Directory& directory) {
  std::map<NodeId, Entry> previous_entries = std::exchange(entries_, {});
  std::size_t lookup_count = 0;
  for (const auto& [node, address] : directory) {
    if (const auto previous = previous_entries.find(node);
        previous != previous_entries.end() && previous->second.address == address) {
      entries_.insert(previous_entries.extract(previous));
      continue;
    }
    std::vector resolved = resolve_address(address, family_, Lookup::kNumericOnly).addresses;
    const MonotonicTime next_lookup_time = resolved.empty() ? MonotonicTime() : kNever;
    entries_[node] = {address, std::move(resolved), next_lookup_time};
    if (next_lookup_time != kNever && ++lookup_count <= kMaxEagerLookupCount) {
      refresh_addresses(node);
    }
  }
  std::vector<NodeId> changed_nodes;
  changed_nodes.reserve(previous_entries.size());
  for (const auto& [node, entry] : previous_entries) {
    changed_nodes.push_back(node);
  }
  return changed_nodes;
}

void NodeDirectory::refresh_addresses(NodeId node) {
  const auto found = entries_.find(node);
  if (found == entries_.end() || read_monotonic_clock() < found->second.next_lookup_time) {
    return;
  }
  found->second.next_lookup_time = kNever;
  const Address& address = found->second.address;
  try {
    start_detached_task([receiver = receiver_, family = family_, node, address] {
      const Resolution resolution = resolve_address(address, family, Lookup::kBlocking);
      const std::lock_guard lock(receiver->mutex);
      if (NodeDirectory* const directory = receiver->directory) {
        directory->context_.poller.post_function(
            [=] { directory->finish_lookup(node, address, resolution); });
      }
    });
  } catch (const std::system_error& error) {
    finish_lookup(
        node, address,
        {.error = "cannot start a thread to resolve " + address.host + ": " + error.what()});
  }
}

void NodeDirectory::finish_lookup(NodeId node, const Address& address,
                                  const Resolution& resolution) {
  const auto found = entries_.find(node);
  if (found == entries_.end() || found->second.address != address) {
    return;
  }
  found->second.next_lookup_time = read_monotonic_clock() + kLookupInterval;
  if (resolution.addresses.empty()) {
    context_.report_error(resolution.error);
  } else {
    found->second.resolved = resolution.addresses;
  }
}

std::span<const SocketAddress> NodeDirectory::get_addresses(NodeId node) const {
  const auto found = entries_.find(node);
  return found == entries_.end() ? std::span<const SocketAddress>() : found->second.resolved;
}

}  // namespace firmdb::net
