#pragma once

#include "connect/row_mapping.h"

namespace firmdb::connect {

/// Receives the rows that a connector has decoded.
class RowSink {
 public:
  virtual ~RowSink() = default;

  /// `row` has the columns of `mapping`, which must outlive the sink. `arrived_at` is by this
  /// machine's clock.
  virtual void add_row(const std::string& device, const RowMapping& mapping, Row row,
                       WallTime arrived_at) = 0;
};

}  // namespace firmdb::connect
