// An array of containers that copies of it share until one of them changes a container. A copy and
// a change cost the number of partitions and the size of one, instead of the size of all.
#pragma once

#include <memory>
#include <vector>

namespace firmdb::program {

/// An object must not change after it has been copied. It is then thread-safe.
template <typename Partition>
class SharedPartitions {
 public:
  SharedPartitions() = default;
  SharedPartitions(const SharedPartitions& other)
      : partitions_(other.partitions_), is_owned_(partitions_.size()) {}
  SharedPartitions(SharedPartitions&&) noexcept = default;
  SharedPartitions& operator=(const SharedPartitions&) = delete;
  SharedPartitions& operator=(SharedPartitions&&) noexcept = default;
  ~SharedPartitions() = default;

  [[nodiscard]] std::size_t size() const { return partitions_.size(); }
  /// The number of elements that this copy no longer shares with its original.
  [[nodiscard]] std::size_t get_copied_count() const { return copied_count_; }

  /// Returns nullptr for a partition that was never edited.
  [[nodiscard]] const Partition* find_partition(std::size_t index) const {
    return index < partitions_.size() ? partitions_[index].get() : nullptr;
  }

  Partition& edit_partition(std::size_t index) {
    if (index >= partitions_.size()) {
      partitions_.resize(index + 1);
      is_owned_.resize(index + 1);
    }
    std::shared_ptr<Partition>& partition = partitions_[index];
    if (!is_owned_[index]) {
      partition =
          partition ? std::make_shared<Partition>(*partition) : std::make_shared<Partition>();
      is_owned_[index] = true;
      copied_count_ += partition->size();
    }
    return *partition;
  }

 private:
  std::vector<std::shared_ptr<Partition>> partitions_;
  std::vector<bool> is_owned_;
  std::size_t copied_count_ = 0;
};

/// Maps a hash to one of 256 partitions, by bits that Abseil's tables do not use.
inline std::size_t get_hash_partition(std::size_t hash) { return hash >> 56U; }

}  // namespace firmdb::program
