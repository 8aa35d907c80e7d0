// The most recently compiled catalog versions, so that a firing and its descendants use one
// version.
#pragma once

#include <deque>
#include <memory>

#include "program/rule_set.h"

namespace firmdb::txn {

using CatalogPointer = std::shared_ptr<const program::Catalog>;

class CatalogCache {
 public:
  /// Requires a version above all earlier ones. Returns the evicted versions, which can take long
  /// to destroy.
  std::vector<CatalogPointer> add_catalog(CatalogPointer catalog) {
    own_bytes_ += estimate_own_bytes(*catalog);
    catalogs_.push_front(std::move(catalog));
    std::vector<CatalogPointer> evicted;
    while (catalogs_.size() > (own_bytes_ > kMaxOwnBytes ? kMinVersionCount : kMaxVersionCount)) {
      own_bytes_ -= estimate_own_bytes(*catalogs_.back());
      evicted.push_back(std::move(catalogs_.back()));
      catalogs_.pop_back();
    }
    return evicted;
  }

  /// Whether `version` or a later one has been compiled.
  [[nodiscard]] bool has_reached(program::CatalogVersion version) const {
    return !catalogs_.empty() && get_latest()->source.version >= version;
  }

  /// Requires has_reached(0).
  [[nodiscard]] const CatalogPointer& get_latest() const { return catalogs_.front(); }

  /// Newest first.
  [[nodiscard]] const std::deque<CatalogPointer>& get_versions() const { return catalogs_; }

  /// A version that was skipped is replaced by the next one, if the versions before and after it
  /// share all procedures.
  [[nodiscard]] CatalogPointer find_version(program::CatalogVersion version) const {
    const auto earlier = std::ranges::find_if(catalogs_, [&](const CatalogPointer& catalog) {
      return catalog->source.version <= version;
    });
    if (earlier == catalogs_.end()) {
      return nullptr;
    }
    if ((*earlier)->source.version == version) {
      return *earlier;
    }
    return earlier != catalogs_.begin() && earlier[-1]->procedures == (*earlier)->procedures
               ? earlier[-1]
               : nullptr;
  }

 private:
  static constexpr std::size_t kMinVersionCount = 4;
  /// A firing outlasts many versions while a client creates rules one by one.
  static constexpr std::size_t kMaxVersionCount = 128;
  static constexpr std::size_t kMaxOwnBytes = std::size_t{16} << 20U;

  /// Versions share their rules, but each has its own compiled tables and procedures, and the
  /// parts of the rule indexes that it changed.
  static std::size_t estimate_own_bytes(const program::Catalog& catalog) {
    constexpr std::size_t kBytesPerIndexEntry = 80;
    constexpr std::size_t kCompiledBytesPerTextByte = 12;
    std::size_t byte_count = kBytesPerIndexEntry * catalog.rules->count_copied_entries();
    for (const program::Definition& definition : catalog.source.definitions) {
      byte_count += kCompiledBytesPerTextByte * definition.sql.size();
    }
    return byte_count;
  }

  std::deque<CatalogPointer> catalogs_;
  std::size_t own_bytes_ = 0;
};

}  // namespace firmdb::txn
