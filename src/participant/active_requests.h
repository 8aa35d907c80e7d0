// The requests that wait or are between two steps, so that a resent copy can join the first one.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

namespace firmdb::participant {

/// It owns no request: an entry ends with the last task or waiter that refers to its request.
template <typename Key, typename Request>
class ActiveRequests {
 public:
  [[nodiscard]] std::shared_ptr<Request> find_request(const Key& key) const {
    const auto found = requests_.find(key);
    return found == requests_.end() ? nullptr : found->second.lock();
  }

  /// Returns false, without any effect, if another request has `key`.
  bool try_add_request(const Key& key, const std::shared_ptr<Request>& request) {
    if (const std::shared_ptr<Request> active = find_request(key)) {
      return active == request;
    }
    if (requests_.size() >= purge_size_) {
      absl::erase_if(requests_, [](const auto& entry) { return entry.second.expired(); });
      purge_size_ = (2 * requests_.size()) + 1;
    }
    requests_[key] = request;
    return true;
  }

 private:
  absl::btree_map<Key, std::weak_ptr<Request>> requests_;
  std::size_t purge_size_ = 0;
};

}  // namespace firmdb::participant
