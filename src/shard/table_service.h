// Serves Scan requests, which read one table outside any transaction.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

class TableService {
 public:
  TableService(site::LeaderContext& context, ClientLink& link) : context_(context), link_(link) {}

  Handling handle_scan(const Caller& caller, protocol::Scan& request);

 private:
  std::optional<Error> check_scan(const Caller& caller, const protocol::Scan& request,
                                  const program::Table* table);

  site::LeaderContext& context_;
  ClientLink& link_;
};

}  // namespace firmdb::shard
