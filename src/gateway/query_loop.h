// Serves the messages of one authenticated connection.
#pragma once

#include "gateway/extended_query.h"

namespace firmdb::gateway {

class QueryLoop {
 public:
  /// The references must outlive the loop.
  QueryLoop(MessageStream& stream, Client& client, session::CatalogCache& catalogs,
            session::Settings settings);

  /// Returns at a Terminate message. Throws ConnectionClosed or FramingError.
  void serve_messages();

 private:
  void dispatch_message(const Message& message);
  void execute_simple_query(const std::string& script);
  void write_ready_for_query();

  MessageStream& stream_;
  session::CatalogCache& catalogs_;
  session::Session session_;
  /// The settings as the client knows them.
  session::Settings reported_settings_;
  ExtendedQuery extended_{stream_, session_};
  std::string simple_sql_;
};

}  // namespace firmdb::gateway
