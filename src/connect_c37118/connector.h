// `firmdb connect c37118`: one thread that receives every stream of a mapping and publishes its
// rows.
#pragma once

#include "connect/batch_publisher.h"
#include "connect_c37118/mapping.h"

namespace firmdb::connect::c37118 {

class Connector {
 public:
  /// Runs until destruction. Throws std::runtime_error if it cannot bind a `listen_port`.
  static std::unique_ptr<Connector> create(Mapping mapping, const ConnectorContext& context);
  virtual ~Connector() = default;
};

}  // namespace firmdb::connect::c37118
