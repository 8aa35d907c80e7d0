#include "program/write_limits.h"

#include <absl/container/btree_map.h>

namespace firmdb::program {
namespace {

/// Upper bound on the encoding of a Write or an Assignment without its strings.
constexpr std::size_t kOverheadBytes = 16;

struct WriteLimit {
  std::size_t inline_max = 0;
  std::size_t shard_max = 0;
  std::size_t total_max = 0;
  std::string_view unit;
};

constexpr WriteLimit kRowLimit{kMaxInlineWrittenRows, kMaxShardWrittenRows, kMaxWrittenRows,
                               "rows"};
constexpr WriteLimit kByteLimit{kMaxShardWrittenBytes, kMaxShardWrittenBytes, kMaxWrittenBytes,
                                "bytes"};

[[gnu::cold]] void report_limit(Execution& execution, const WriteLimit& limit, std::size_t maximum,
                                std::string_view scope) {
  if (!execution.error) {
    // The row of an intent may not exist.
    execution.is_error_speculative = execution.has_symbols && &limit == &kRowLimit;
    execution.set_error(Reason::kLimitExceeded,
                        "transaction writes more than {} {}{}; use COPY outside a transaction "
                        "block, or split it by key ranges",
                        maximum, limit.unit, scope);
  }
}

void check_total(Execution& execution, const WriteLimit& limit, std::size_t total) {
  if (total <= limit.inline_max) [[likely]] {
    return;
  }
  if (execution.max_steps < kMaxSteps) {
    execution.charge_steps(execution.max_steps + 1 -
                           std::min(execution.step_count, execution.max_steps));
  } else if (!execution.context->is_final && total > limit.shard_max) {
    report_limit(execution, limit, limit.shard_max, " in a transaction block");
  } else if (total > limit.total_max) {
    report_limit(execution, limit, limit.total_max, "");
  }
}

}  // namespace

std::size_t estimate_write_bytes(const Write& write) {
  std::size_t byte_count = kOverheadBytes + write.key.size() + write.row.size();
  for (const Assignment& assignment : write.assignments) {
    const auto* const text = std::get_if<std::string>(&assignment.operand);
    byte_count += kOverheadBytes + (text == nullptr ? 0 : text->size());
  }
  return byte_count;
}

void check_written_rows(Execution& execution, std::size_t row_count) {
  check_total(execution, kRowLimit, row_count);
}

void check_written_bytes(Execution& execution, std::size_t byte_count) {
  check_total(execution, kByteLimit, byte_count);
}

void check_shard_writes(Execution& execution, std::size_t byte_count) {
  const std::vector<Write>& writes = execution.effects->writes;
  if (writes.size() <= kRowLimit.shard_max && byte_count <= kByteLimit.shard_max) [[likely]] {
    return;
  }
  struct Part {
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
  };
  const ShardMap map = execution.context->get_shard_map();
  absl::btree_map<ShardId, Part> parts;
  for (const Write& write : writes) {
    Part& part = parts[map.find_owner(write.site, write.key)];
    part.byte_count += estimate_write_bytes(write);
    if (++part.row_count > kRowLimit.shard_max || part.byte_count > kByteLimit.shard_max) {
      const WriteLimit& limit = part.row_count > kRowLimit.shard_max ? kRowLimit : kByteLimit;
      report_limit(
          execution, limit, limit.shard_max,
          fmt::format(" at {}site {}", map.get_shard_count(write.site) > 1 ? "one shard of " : "",
                      write.site));
      return;
    }
  }
}

}  // namespace firmdb::program
