// Regroups items from the sites that recorded them to the rows or sensors that they concern.
#pragma once

#include <cstdint>
#include <vector>

namespace firmdb::checker {

/// Threads may add items concurrently for different origins, and afterwards take them concurrently
/// for different sites.
template <typename Item>
class Shuffle {
 public:
  explicit Shuffle(std::size_t site_count)
      : entries_(site_count, std::vector<std::vector<Entry>>(site_count)) {}

  void add_item(std::size_t origin, std::size_t site, std::uint32_t group, const Item& item) {
    entries_[origin][site].push_back({item, group});
  }

  /// Removes the items of `site`, whose groups must be below `group_count`.
  std::vector<std::vector<Item>> take_groups(std::size_t site, std::size_t group_count) {
    std::vector<std::vector<Item>> groups(group_count);
    for (auto& by_site : entries_) {
      const std::vector<Entry> entries = std::move(by_site[site]);
      for (const Entry& entry : entries) {
        groups[entry.group].push_back(entry.item);
      }
    }
    return groups;
  }

 private:
  struct Entry {
    Item item;
    std::uint32_t group = 0;
  };

  /// Indexed by origin, then by site.
  std::vector<std::vector<std::vector<Entry>>> entries_;
};

}  // namespace firmdb::checker
