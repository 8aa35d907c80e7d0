// Serves Scan and DescribeSnapshot requests, which read a snapshot outside any transaction.
#pragma once

#include "participant/lock_table.h"
#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

class TableService {
 public:
  TableService(site::LeaderContext& context, ClientLink& link, const participant::LockTable& locks);

  Handling handle_scan(const Caller& caller, protocol::Scan& request);
  Handling handle_describe(const Caller& caller, const protocol::DescribeSnapshot& request);

 private:
  /// Keeps the snapshot readable for protocol::kScanRetention, also under a later leader.
  std::optional<Error> retain_snapshot(Timestamp timestamp);
  [[nodiscard]] bool is_arming_undecided() const;
  std::optional<Error> check_scan(const Caller& caller, const protocol::Scan& request,
                                  const program::Table* table);

  site::LeaderContext& context_;
  ClientLink& link_;
  const participant::LockTable& locks_;
  /// Of this term's latest state::RetentionRecord: its time, and when it is applied.
  WallTime retained_until_;
  std::uint64_t retention_entry_count_ = 0;
};

}  // namespace firmdb::shard
