// The resolved addresses of the nodes. Loop thread only; each host name is looked up on a
// thread of its own, so that one that times out delays no other.
#pragma once

#include <map>
#include <mutex>

#include "net/loop_context.h"
#include "net/task_thread.h"

namespace firmdb::net {

class NodeDirectory {
 public:
  explicit NodeDirectory(LoopContext& context);
  /// Does not wait for running lookups.
  ~NodeDirectory();
  NodeDirectory(const NodeDirectory&) = delete;
  NodeDirectory& operator=(const NodeDirectory&) = delete;

  /// Returns the nodes that were removed or have another address.
  std::vector<NodeId> replace_entries(const Directory& directory);
  /// Looks up the node's host name again, at most once a second. Ignores an unknown node.
  void refresh_addresses(NodeId node);

  [[nodiscard]] bool has_node(NodeId node) const { return entries_.contains(node); }
  /// Empty if the node is unknown or its host name is not resolved.
  [[nodiscard]] std::span<const SocketAddress> get_addresses(NodeId node) const;

 private:
  struct Entry {
    Address address;
    std::vector<SocketAddress> resolved;
    /// kNever for a numeric address and during a lookup.
    MonotonicTime next_lookup_time;
  };

  /// Shared with the lookups' threads.
  struct Receiver {
    std::mutex mutex;
    /// Null after the directory's destruction.
    NodeDirectory* directory = nullptr;
  };

  void finish_lookup(NodeId node, const Address& address, const Resolution& resolution);

  LoopContext& context_;
  const int family_;
  std::map<NodeId, Entry> entries_;
  const std::shared_ptr<Receiver> receiver_ = std::make_shared<Receiver>();
};

}  // namespace firmdb::net
