// The most recently compiled catalog versions, so that a firing and its descendants use one
// version.
#pragma once

#include <deque>
#include <memory>

#include "program/catalog.h"

namespace firmdb::txn {

using CatalogPointer = std::shared_ptr<const program::Catalog>;

class CatalogCache {
 public:
  /// Requires a version above all earlier ones.
  void add_catalog(CatalogPointer catalog) {
    catalogs_.push_front(std::move(catalog));
    if (catalogs_.size() > kMaxVersionCount) {
      catalogs_.pop_back();
    }
  }

  /// Whether `version` or a later one has been compiled.
  [[nodiscard]] bool has_reached(program::CatalogVersion version) const {
    return !catalogs_.empty() && get_latest()->source.version >= version;
  }

  /// Requires has_reached(0).
  [[nodiscard]] const CatalogPointer& get_latest() const { return catalogs_.front(); }

  [[nodiscard]] CatalogPointer find_version(program::CatalogVersion version) const {
    for (const CatalogPointer& catalog : catalogs_) {
      if (catalog->source.version == version) {
        return catalog;
      }
    }
    return nullptr;
  }

 private:
  static constexpr std::size_t kMaxVersionCount = 4;

  std::deque<CatalogPointer> catalogs_;
};

}  // namespace firmdb::txn
