// Identifies the column order that a positional row was built for.
#pragma once

#include <boost/crc.hpp>

#include <span>

#include "program/catalog.h"

namespace firmdb::program {

/// The same in every process. Requires `column_count` <= `table.columns.size()`.
inline std::uint32_t hash_column_names(const Table& table, std::size_t column_count) {
  boost::crc_32_type checksum;
  for (const Column& column : std::span(table.columns).first(column_count)) {
    checksum.process_bytes(column.name.c_str(), column.name.size() + 1);
  }
  return checksum.checksum();
}

}  // namespace firmdb::program
