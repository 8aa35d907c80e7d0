// Tells the replicas, which need no catalog for it, which readings have expired long enough ago to
// be released and which history to discard, and keeps their sweep going on a site whose log is
// idle.
#pragma once

#include "program/catalog.h"
#include "site/leader_context.h"

namespace firmdb::rules {

class ReadingRelease {
 public:
  explicit ReadingRelease(site::LeaderContext& context) : context_(context) {}

  /// Returns when to call it again.
  MonotonicTime poll(const program::Catalog& catalog);

 private:
  void append_records(const program::Catalog& catalog);

  site::LeaderContext& context_;
  /// At the last records.
  program::CatalogVersion catalog_version_ = 0;
  std::size_t table_count_ = 0;
  MonotonicTime next_records_at_;
  MonotonicTime next_step_at_;
};

}  // namespace firmdb::rules
