// Identifies the table and the column order that a positional row was built for.
#pragma once

#include <boost/crc.hpp>

#include <span>

#include "program/catalog.h"

namespace firmdb::program {

/// Added to protocol::Publish::min_catalog_version if no replacement of the table may take the
/// rows. No catalog reaches that version, so a node of version 7 does not store them either.
inline constexpr CatalogVersion kExactTableFlag = CatalogVersion{1} << 63U;

/// The checksum of the names plus `table.id`; the same in every process. Requires `column_count` <=
/// `table.columns.size()`.
inline std::uint32_t hash_column_names(const Table& table, std::size_t column_count) {
  boost::crc_32_type checksum;
  for (const Column& column : std::span(table.columns).first(column_count)) {
    checksum.process_bytes(column.name.c_str(), column.name.size() + 1);
  }
  return checksum.checksum() + table.id;
}

/// The id of the table that `hash` was computed for, if that has the column names of `table`.
/// Otherwise the result is arbitrary.
inline std::uint32_t extract_table_id(std::uint32_t hash, const Table& table,
                                      std::size_t column_count) {
  return hash - hash_column_names(table, column_count) + table.id;
}

}  // namespace firmdb::program
