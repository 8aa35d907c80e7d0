#include "net/node_directory.h"

namespace firmdb::net {

NodeDirectory::NodeDirectory(LoopContext& context)
    : context_(context), family_(context.socket.get_address().get_family()) {
  replace_entries(context.options.directory);
}

std::vector<NodeId> NodeDirectory::replace_entries(const Directory& directory) {
  std::map<NodeId, Entry> previous_entries = std::exchange(entries_, {});
  for (const auto& [node, address] : directory) {
    if (const auto previous = previous_entries.find(node);
        previous != previous_entries.end() && previous->second.address == address) {
      entries_.insert(previous_entries.extract(previous));
      continue;
    }
    std::vector resolved = resolve_address(address, family_, Lookup::kNumericOnly).addresses;
    const MonotonicTime next_lookup_time = resolved.empty() ? MonotonicTime() : kNever;
    entries_[node] = {address, std::move(resolved), next_lookup_time};
    refresh_addresses(node);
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
  if (!resolver_) {
    resolver_.emplace("firmdb-resolver");
  }
  resolver_->post_task([this, node, address = found->second.address] {
    context_.poller.post_function(
        [this, node, address, resolution = resolve_address(address, family_, Lookup::kBlocking)] {
          finish_lookup(node, address, resolution);
        });
  });
}

void NodeDirectory::finish_lookup(NodeId node, const Address& address,
                                  const Resolution& resolution) {
  const auto found = entries_.find(node);
  if (found == entries_.end() || found->second.address != address) {
    return;
  }
  found->second.next_lookup_time = read_monotonic_clock() + std::chrono::seconds(1);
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
