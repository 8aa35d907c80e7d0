// The pages that a site has sent recently. A home repeats its request sooner than a slow link
// delivers a page, and answering each repeat would congest the link further.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "base/actor.h"
#include "site/messages.h"

namespace firmdb::participant {

class SentPages {
 public:
  void add_page(const state::AttemptId& attempt, std::uint32_t item_index, MonotonicTime now) {
    if (pages_.size() < kMaxPages && pages_.emplace(attempt, item_index).second) {
      expiries_.emplace_back(now + kRetention, Page(attempt, item_index));
    }
  }

  /// Removes the items of `request` whose pages are on their way.
  void remove_sent_items(site::Read& request, MonotonicTime now) {
    for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
      pages_.erase(expiries_.front().second);
    }
    if (!pages_.empty()) [[unlikely]] {
      const auto sent = std::ranges::remove_if(request.items, [&](const site::ReadItem& item) {
        return !item.range.is_point() && pages_.contains({request.header.id, item.index});
      });
      request.items.erase(sent.begin(), sent.end());
    }
  }

 private:
  using Page = std::pair<state::AttemptId, std::uint32_t>;

  static constexpr std::size_t kMaxPages = 4096;
  /// A page that was lost with its session is sent again after this time.
  static constexpr Duration kRetention = std::chrono::seconds(1);

  absl::btree_set<Page> pages_;
  std::deque<std::pair<MonotonicTime, Page>> expiries_;
};

}  // namespace firmdb::participant
