// Serves the client requests that address one table outside any transaction: Publish and Scan.
#pragma once

#include "rules/reading_ingest.h"
#include "shard/client_link.h"

namespace firmdb::shard {

class TableService {
 public:
  TableService(site::LeaderContext& context, ClientLink& link, rules::ReadingIngest& ingest)
      : context_(context), link_(link), ingest_(ingest) {}

  void handle_publish(const Caller& caller, protocol::Publish& request);
  Handling handle_scan(const Caller& caller, protocol::Scan& request);

 private:
  [[nodiscard]] static std::optional<Error> check_publish(const Caller& caller,
                                                          const protocol::Publish& request,
                                                          const program::Table* table);
  std::optional<Error> check_scan(const Caller& caller, const protocol::Scan& request,
                                  const program::Table* table);

  site::LeaderContext& context_;
  ClientLink& link_;
  rules::ReadingIngest& ingest_;
};

}  // namespace firmdb::shard
