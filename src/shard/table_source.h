// What the generators of all system tables use.
#pragma once

#include "participant/system_scan.h"
#include "program/key.h"
#include "program/value_text.h"
#include "protocol/client_messages.h"
#include "site/leader_context.h"

namespace firmdb::shard {

struct TableSource {
  const site::LeaderContext& context;
  std::shared_ptr<const program::Catalog> catalog;
  const program::Table& table;

  [[nodiscard]] Value get_site() const { return std::int64_t{context.get_site()}; }
  /// Makes a number that this shard gives to a row unique within its site.
  [[nodiscard]] std::int64_t to_site_number(std::uint64_t number) const {
    return (get_shard_index(context.get_shard()) * protocol::kShardNumberStep) +
           static_cast<std::int64_t>(number);
  }

  /// A system table's primary key is the site and one other column.
  [[nodiscard]] program::Key make_key(const Value& column) const {
    program::Key key = program::make_table_prefix(table.id);
    program::append_key_column(key, program::to_datum(column));
    return key;
  }

  [[nodiscard]] std::string decode_text_key(ByteView key) const {
    return program::format_value(decode_key(table, context.get_site(), key).back());
  }
};

/// An empty `text` is NULL.
inline Value to_text(std::string_view text) { return text.empty() ? Value() : std::string(text); }
inline Value to_bigint(std::uint64_t value) { return static_cast<std::int64_t>(value); }
inline Value to_timestamp(const std::optional<WallTime>& time) {
  return time ? Value(*time) : Value();
}

/// Returns the columns from `id` to `attempt_count`, which firmdb_transactions and firmdb_events
/// share.
Row make_outcome_columns(const Outcome& outcome);
inline Value format_skipped_sites(const Outcome& outcome) {
  return to_text(fmt::to_string(fmt::join(outcome.decision.result.skipped_sites, ", ")));
}

}  // namespace firmdb::shard
