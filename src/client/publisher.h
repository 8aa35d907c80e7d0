// Splits a batch of readings by site and size, and adds up the replies.
#pragma once

#include "client/table_cache.h"

namespace firmdb::client {

class Publisher {
 public:
  Publisher(Context& context, RequestTable& requests, TableCache& tables)
      : context_(context), requests_(requests), tables_(tables) {}

  void publish_readings(std::string table, std::vector<Row> rows, Callback<PublishResult> callback);

 private:
  struct Operation;

  void wait_for_route(const std::shared_ptr<Operation>& operation);
  void route_rows(const std::shared_ptr<Operation>& operation, const ReadingRoute& route);
  [[nodiscard]] Result<SiteId> find_row_site(const Row& row, const ReadingRoute& route) const;
  void send_next_batch(const std::shared_ptr<Operation>& operation, SiteId site);
  void reject_all_rows(Operation& operation, Error error);

  Context& context_;
  RequestTable& requests_;
  TableCache& tables_;
};

}  // namespace firmdb::client
