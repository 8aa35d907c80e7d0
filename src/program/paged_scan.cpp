#include "program/paged_scan.h"

#include "base/codec.h"
#include "program/grouping.h"
#include "program/join.h"
#include "program/lookups.h"
#include "program/row_keys.h"
#include "program/row_order.h"
#include "program/row_store.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMaxPagedScans = 32;
/// For each scan. It bounds the burst of replies that the home site receives.
constexpr std::size_t kMaxPendingPages = 4;
/// A page may take more steps than a run, which is charged one for each kPageStepsPerRunStep.
constexpr std::size_t kMaxPageSteps = 8 * kMaxSteps;
constexpr std::size_t kPageStepsPerRunStep = 64;
/// Single keys stay in the transaction's read set, but a page releases the rows that it read ahead.
constexpr std::size_t kPageReadAheadThreshold = 8;

std::vector<Write> list_visible_writes(const Execution& execution, const Query& query) {
  std::vector<Write> writes;
  for (const Write& write : execution.store->get_visible_writes()) {
    if (std::ranges::count(query.tables, get_table_id(write.key), &Table::id) > 0) {
      writes.push_back(write);
    }
  }
  return writes;
}

/// Returns the key in PagedScans::scans, or nullopt if a part of it is unknown.
std::optional<Bytes> make_scan_key(Execution& execution, const Query& query,
                                   std::span<const PlannedRead> plan) {
  const auto is_unknown = [&](const Table* table) { return execution.store->is_unknown(*table); };
  ByteWriter key;
  encode_to(key, list_visible_writes(execution, query));
  for (const PlannedRead& read : plan) {
    encode_to(key, read);
  }
  if (!encode_query_inputs(execution, query, key) ||
      std::ranges::any_of(query.tables, is_unknown)) {
    return std::nullopt;
  }
  return Bytes(key.get_view());
}

}  // namespace

class PagedScan {
 public:
  PagedScan(const Execution& execution, const Query& query, std::span<const PlannedRead> plan,
            std::size_t row_limit)
      : query_(query), row_limit_(row_limit), effects_{list_visible_writes(execution, query)} {
    for (const PlannedRead& read : plan) {
      ranges_.push_back({read.request, KeyRange::copy_view(read.request.range)});
    }
    if (query.is_grouped) {
      grouping_.emplace(query, group_arena_);
    }
  }

  /// Returns true once the scan is complete.
  bool consume_pages(Execution& execution) {
    std::size_t pending_count = 0;
    // The rows that certainly precede those of the current range in the result.
    std::size_t preceding_count = 0;
    for (Range& range : ranges_) {
      const auto has_enough_rows = [&] {
        return !query_.is_grouped && query_.sort_keys.empty() &&
               preceding_count + range.rows.size() >= row_limit_;
      };
      // All first pages were requested before the scan turned out to be large.
      const bool is_first_page = range.request.page_columns == 0;
      bool can_read = is_first_page || pending_count < kMaxPendingPages;
      while (can_read && !range.is_complete && !has_enough_rows() && !error_ && !execution.error) {
        can_read = consume_page(execution, range) && pending_count < kMaxPendingPages;
      }
      if (error_) {
        execution.set_error(error_->reason, "{}", error_->message);
      }
      if (execution.error) {
        return false;
      }
      if (has_enough_rows()) {
        break;
      }
      pending_count += range.is_complete ? 0 : count_shards(execution, range);
      preceding_count += preserves_rows(query_) ? range.rows.size() : 0;
    }
    return pending_count == 0;
  }

  bool list_rows(Execution& execution, RowList& rows) const {
    if (grouping_) {
      return grouping_->list_groups(execution, rows);
    }
    rows.clear();
    for (const Range& range : ranges_) {
      rows.insert(rows.end(), range.rows.begin(), range.rows.end());
    }
    return execution.charge_bytes(rows.size() * sizeof(RowView));
  }

 private:
  struct Range {
    /// For the next page, with `keys` in place of its range.
    ReadRequest request;
    KeyRange keys;
    bool is_complete = false;
    /// What a query without groups needs of the pages so far.
    RowList rows;
    std::unique_ptr<Arena> arena;
  };

  /// Each of them returns a part of each page.
  [[nodiscard]] std::size_t count_shards(const Execution& execution, const Range& range) const {
    const ReadRequest& request = range.request;
    const unsigned shard_count = execution.context->get_shard_map().get_shard_count(request.site);
    return find_range_shards(*query_.scan.table, request.range, shard_count).count();
  }

  /// Each page has its own Execution, and so its own limits and memory.
  bool consume_page(Execution& execution, Range& range) {
    Execution page;
    page.context = execution.context;
    page.max_steps = kMaxPageSteps * count_shards(execution, range);
    page.effects = &effects_;
    page.variables = execution.variables;
    ReadSource& source = execution.store->get_source();
    RowStore store(page, source);
    page.store = &store;
    Lookups& lookups = store.get_lookups();
    lookups.outer_values = execution.store->get_lookups().outer_values;
    lookups.reader.set_read_ahead_threshold(kPageReadAheadThreshold);

    RowList rows;
    ByteView next_key;
    range.request.range = range.keys;
    const bool is_consumed =
        store.read_rows(*query_.scan.table, range.request, query_.scan.columns, rows, &next_key) &&
        match_rows(page, query_, rows, row_limit_) && add_rows(page, range, std::move(rows));
    execution.charge_steps(page.step_count / kPageStepsPerRunStep);
    if (store.has_pending_reads()) {
      execution.store->mark_pending();
    }
    if (is_consumed || !store.has_pending_reads()) {
      error_ = page.error;
    }
    if (is_consumed) {
      lookups.reader.release_windows(source);
      store.release_rows(*query_.scan.table, range.request);
      range.is_complete = next_key.empty();
      range.keys.begin = next_key;
      range.request.row_limit = 0;
      range.request.page_columns = get_page_columns();
    }
    return is_consumed;
  }

  [[nodiscard]] ColumnMask get_page_columns() const {
    return effects_.writes.empty() ? query_.scan.columns | get_column_bit(0) : kAllColumns;
  }

  /// Adds all of `rows` or none.
  bool add_rows(Execution& page, Range& range, RowList rows) {
    const std::size_t previous_bytes = get_allocated_bytes(range);
    const bool is_added =
        grouping_ ? grouping_->add_rows(page, rows) : keep_rows(page, range, std::move(rows));
    std::size_t& total_bytes = page.context->paged_scans->allocated_bytes;
    total_bytes = total_bytes + get_allocated_bytes(range) - previous_bytes;
    page.check_memory(total_bytes);
    return is_added;
  }

  bool keep_rows(Execution& page, Range& range, RowList rows) {
    if (rows.empty()) {
      return true;
    }
    std::unique_ptr<Arena> previous_arena;
    if (!query_.distinct_keys.empty() || range.rows.size() + rows.size() > row_limit_) {
      rows.insert(rows.begin(), range.rows.begin(), range.rows.end());
      if (!order_rows(page, query_, rows, row_limit_)) {
        return false;
      }
      range.rows.clear();
      previous_arena = std::exchange(range.arena, nullptr);
    }
    if (!range.arena) {
      range.arena = std::make_unique<Arena>();
    }
    for (const RowView& row : rows) {
      range.rows.push_back({range.arena->copy_array(row.cells, query_.cell_count)});
      copy_texts(*range.arena, {range.rows.back().cells, query_.cell_count});
      page.check_memory(range.arena->get_allocated_bytes());
      if (page.error) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::size_t get_allocated_bytes(const Range& range) const {
    if (grouping_) {
      return grouping_->get_allocated_bytes();
    }
    return (range.rows.size() * sizeof(RowView)) +
           (range.arena ? range.arena->get_allocated_bytes() : 0);
  }

  const Query& query_;
  std::size_t row_limit_;
  /// The transaction's writes that the scan sees.
  Effects effects_;
  std::vector<Range> ranges_;
  Arena group_arena_;
  std::optional<Grouping> grouping_;
  /// Later runs repeat it, because the page that failed may be partly added.
  std::optional<Error> error_;
};

bool has_paged_scan(Execution& execution, const Query& query, std::span<const PlannedRead> plan) {
  const auto& scans = execution.context->paged_scans->scans;
  if (!scans.contains(&query)) {
    return false;
  }
  const std::optional<Bytes> key = make_scan_key(execution, query, plan);
  return key && scans.at(&query).contains(*key);
}

bool scan_pages(Execution& execution, const Query& query, std::span<const PlannedRead> plan,
                RowList& rows, std::size_t row_limit) {
  const std::optional<Bytes> key = make_scan_key(execution, query, plan);
  if (!key) {
    return false;
  }
  PagedScans& all = *execution.context->paged_scans;
  auto& scans = all.scans[&query];
  if (!scans.contains(*key)) {
    if (all.scan_count == kMaxPagedScans) {
      execution.set_error(Reason::kLimitExceeded,
                          "statement has more than {} scans of more than {} rows", kMaxPagedScans,
                          kMaxReadRows);
      return false;
    }
    ++all.scan_count;
    scans[*key] = std::make_shared<PagedScan>(execution, query, plan, row_limit);
  }
  PagedScan& scan = *scans[*key];
  return scan.consume_pages(execution) && scan.list_rows(execution, rows);
}

}  // namespace firmdb::program
