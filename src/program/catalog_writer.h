// Which site orders the catalog: journal/control-shard.md, spec/catalog_handover.pml.
#pragma once

#include "base/shard_id.h"
#include "program/catalog_source.h"

namespace firmdb::program {

/// Invariant: each catalog version names the only writer of the next one. The default is the writer
/// of version 1.
struct CatalogWriter {
  SiteId site = 0;
  /// The version that handed the catalog over to `site`. It distinguishes the periods in which one
  /// site is the writer.
  CatalogVersion handover_version = 0;

  [[nodiscard]] ShardId get_shard() const { return get_first_shard(site); }
  bool operator==(const CatalogWriter&) const = default;
};

}  // namespace firmdb::program
