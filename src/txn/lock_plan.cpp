#include "txn/lock_plan.h"

#include "program/key.h"

namespace firmdb::txn {
namespace {

/// Of the keys that the latest attempt has not written.
constexpr std::size_t kMaxExtraBytes = std::size_t{64} << 10U;
/// A key range that was read is locked if it has at most this many rows, or this many for each
/// written row.
constexpr std::size_t kMaxRangeRowCount = 256;
constexpr std::size_t kMaxRowsPerWrite = 4;
/// By the number of validations that a sensor has failed: journal/timestamp-locks.md.
constexpr std::array kMinExpectedSamples{0.5, 0.125};

/// Calls `visit(key)` for each row of an encoded program::SiteWork, in key order.
template <typename Visitor>
void visit_keys(ByteView work, Visitor visit) {
  ByteReader reader(work);
  for (std::uint64_t count = reader.read_varint(); count > 0; --count) {
    visit(program::read_row_operation(reader).key);
  }
}

}  // namespace

void LockPlan::add_range(ShardId shard, program::KeyRange range) {
  if (ShardRows& rows = shards_[shard]; rows.keys.add_range(range)) {
    byte_count_ += range.begin.size() + range.end.size();
    rows.ranges.push_back(std::move(range));
  }
}

void LockPlan::add_attempt(const program::WriteSet& writes, const ReadSet& reads) {
  if (byte_count_ > 2 * kMaxExtraBytes) {
    shards_.clear();
    byte_count_ = 0;
  }
  std::size_t written_count = 0;
  for (const program::WriteSet::Part& part : writes.parts) {
    visit_keys(writes.get_work(part), [&](ByteView key) {
      written_tables_.insert(program::get_table_id(key));
      ++written_count;
    });
  }
  for (const ReadSet::Entry& entry : reads.get_entries()) {
    const program::ReadRequest& request = entry.request;
    const bool is_small =
        request.row_limit == 0 && request.page_columns == 0 && entry.rows.next_key.empty() &&
        entry.rows.row_count <= std::max(kMaxRangeRowCount, kMaxRowsPerWrite * written_count);
    if (entry.read_at && (is_small || request.range.is_point()) && byte_count_ < kMaxExtraBytes &&
        written_tables_.contains(program::get_table_id(request.range.begin))) {
      add_range(request.get_shard(), program::KeyRange::copy_view(request.range));
    }
  }
  for (const auto& [shard, key] : list_unlocked_rows(writes)) {
    add_range(shard, {program::Key(key)});
  }
}

void LockPlan::widen_to_tables(const ReadSet& reads) {
  locks_tables_ = true;
  for (const ReadSet::Entry& entry : reads.get_entries()) {
    if (entry.read_at) {
      shards_.try_emplace(entry.request.get_shard());
    }
  }
}

bool LockPlan::covers_writes(const program::WriteSet& writes, const TableGrants& tables) const {
  return std::ranges::all_of(list_unlocked_rows(writes), [&](const auto& row) {
    return std::ranges::count(tables, std::pair(row.first, program::get_table_id(row.second))) > 0;
  });
}

std::vector<std::pair<ShardId, ByteView>> LockPlan::list_unlocked_rows(
    const program::WriteSet& writes) const {
  std::vector<std::pair<ShardId, ByteView>> unlocked_rows;
  for (const program::WriteSet::Part& part : writes.parts) {
    const auto rows = shards_.find(part.shard);
    ByteView locked_end;
    visit_keys(writes.get_work(part), [&](ByteView key) {
      if (key >= locked_end && rows != shards_.end()) {
        locked_end = rows->second.keys.find_range_end(key);
      }
      if (key >= locked_end) {
        unlocked_rows.emplace_back(part.shard, key);
      }
    });
  }
  return unlocked_rows;
}

bool LockPlan::needs_locks() const {
  return changed_sensor_count_ >= kMinExpectedSamples.size() ||
         expected_sample_count_ >= kMinExpectedSamples.at(changed_sensor_count_);
}

state::ShardList LockPlan::list_shards() const {
  state::ShardList shards;
  for (const auto& [shard, rows] : shards_) {
    shards.push_back(shard);
  }
  return shards;
}

void LockPlan::fill_request(ShardId shard, site::LockTimestamp& request) const {
  request.ranges = shards_.at(shard).ranges;
  if (locks_tables_) {
    request.tables.assign(written_tables_.begin(), written_tables_.end());
  }
}

}  // namespace firmdb::txn
