// Splits a batch of readings by site and size, and adds up the replies.
#pragma once

#include "client/sample_order.h"

namespace firmdb::client {

class Publisher {
 public:
  Publisher(Context& context, RequestTable& requests, TableCache& tables)
      : context_(context), requests_(requests), tables_(tables) {}

  void publish_readings(std::string table, std::vector<Row> rows, Callback<PublishResult> callback);

 private:
  void wait_for_route(const PublicationPointer& publication, std::vector<Row> rows);
  void route_rows(const PublicationPointer& publication, const std::vector<Row>& rows,
                  ReadingRoute route);
  /// Encodes `row` in `publication` and appends its sample to `samples`.
  std::optional<Error> encode_row(Publication& publication, const Row& row,
                                  std::vector<Sample>& samples) const;
  void send_batches(const PublicationPointer& publication, SiteId site);
  void handle_response(const PublicationPointer& publication, SiteId site,
                       std::vector<Sample>& samples,
                       const Result<protocol::PublishReply>& response);
  void reject_all_rows(Publication& publication, Error error);

  Context& context_;
  RequestTable& requests_;
  TableCache& tables_;
  /// By table, the publications that wait for its route. A later one must not overtake them.
  absl::flat_hash_map<std::string, std::size_t> unrouted_counts_;
  SampleOrder order_;
  ByteWriter scratch_;
};

}  // namespace firmdb::client
