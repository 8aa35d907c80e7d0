// A fence stops a superseded firing at the sites that its successor uses, even if its own home
// has not heard of that: docs/rules.md. The field order is part of the wire and disk formats.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "firmdb/outcome.h"

namespace firmdb::state {

/// Identifies a sensor's firing and its descendants at every site. 0 is none.
using FamilyId = std::uint64_t;

/// No descendant of a firing is expected to run this long after its event.
inline constexpr Duration kFenceLifetime = 2 * kMaxTimeout;

struct Fence {
  FamilyId family = 0;
  /// More critical members continue.
  Criticality max_criticality = 0;

  bool operator==(const Fence&) const = default;
  [[nodiscard]] bool covers(FamilyId other_family, Criticality criticality) const {
    return family == other_family && criticality <= max_criticality;
  }
};

inline void merge_fences(std::vector<Fence>& fences, const std::vector<Fence>& others) {
  for (const Fence& other : others) {
    const auto found = std::ranges::find(fences, other.family, &Fence::family);
    Fence& fence = found != fences.end() ? *found : fences.emplace_back(other);
    fence.max_criticality = std::max(fence.max_criticality, other.max_criticality);
  }
}

/// What a participant's fences need to know of an attempt.
struct FenceSubject {
  /// 0 for an attempt at its sensor's site, which aborts it directly.
  FamilyId family = 0;
  Criticality criticality = 0;
  /// To commit above both this and a participant's proposal, it needs that site's validation.
  Timestamp max_timestamp{};
};

/// Follows the program::SiteWork of an attempt that can be fenced, or brings fences.
struct FenceWork {
  FenceSubject subject;
  std::vector<Fence> fences;
};

/// This site no longer votes for the attempts that `fence` covers.
struct FenceRecord {
  Fence fence;
  /// A steady time.
  WallTime raised_at;
};

class FenceTable {
 public:
  /// Also drops the fences that have outlived kFenceLifetime.
  void apply_record(const FenceRecord& record) {
    for (; !records_.empty() && records_.front().raised_at + kFenceLifetime < record.raised_at;
         records_.pop_front()) {
      criticalities_.erase(criticalities_.lower_bound(records_.front().fence.family));
    }
    records_.push_back(record);
    criticalities_.emplace(record.fence.family, record.fence.max_criticality);
  }

  /// Returns the widest fence against `family`.
  [[nodiscard]] std::optional<Fence> find_fence(FamilyId family) const {
    const auto [first, last] = criticalities_.equal_range(family);
    const auto widest = std::max_element(first, last);
    return widest != last ? std::optional(Fence{family, widest->second}) : std::nullopt;
  }
  [[nodiscard]] bool covers(FamilyId family, Criticality criticality) const {
    const std::optional<Fence> fence = find_fence(family);
    return fence && fence->covers(family, criticality);
  }
  [[nodiscard]] const std::deque<FenceRecord>& get_records() const { return records_; }

 private:
  /// In log order, as are the entries of one family below.
  std::deque<FenceRecord> records_;
  absl::btree_multimap<FamilyId, Criticality> criticalities_;
};

}  // namespace firmdb::state
