// `firmdb connect mqtt`. Readings and commands have separate connections and threads, so that a
// flood of readings does not queue ahead of a command.
#pragma once

#include "connect/batch_publisher.h"
#include "connect_mqtt/mapping.h"

namespace firmdb::connect::mqtt {

class Connector {
 public:
  /// Runs until destruction. `standby_delay` is 0 unless this is a standby.
  /// Throws std::runtime_error if the mapping does not allow a standby.
  static std::unique_ptr<Connector> create(Mapping mapping, Duration standby_delay,
                                           const ConnectorContext& context);
  virtual ~Connector() = default;

  /// Throws std::runtime_error if the site has ended the subscription to the cursor.
  virtual void check_failure() = 0;
};

}  // namespace firmdb::connect::mqtt
