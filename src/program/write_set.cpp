#include "program/write_set.h"

#include <absl/container/fixed_array.h>

#include "base/codec.h"

namespace firmdb::program {
namespace {

using SortedRows = std::span<const SiteRow* const>;
constexpr std::size_t kInlineCount = 16;
constexpr std::size_t kInlineBytes = 4096;

/// Writes the bytes of base/codec.h to a buffer that is known to be large enough. ByteWriter
/// reloads and checks its capacity after each byte: journal/write-templates.md.
struct UncheckedWriter {
  char* cursor = nullptr;

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80U; value >>= 7U) {
      *cursor++ = static_cast<char>(value | 0x80U);
    }
    *cursor++ = static_cast<char>(value);
  }
  void write_signed(std::int64_t value) {
    write_varint((static_cast<std::uint64_t>(value) << 1U) ^
                 static_cast<std::uint64_t>(value >> 63));
  }
  void write_raw(ByteView bytes) { cursor = std::copy(bytes.begin(), bytes.end(), cursor); }
};

std::uint32_t find_row_index(SortedRows rows, const SiteRow& row) {
  const auto get_key = [](const SiteRow* other) { return other->operation.key; };
  return std::ranges::lower_bound(rows, row.operation.key, {}, get_key) - rows.begin();
}

/// Encodes a GuardShare. Each term of a guard has an equal part of its constant, and the first term
/// has the remainder too.
[[gnu::always_inline]] inline void encode_share(SortedRows rows, std::span<const SiteTerm> terms,
                                                bool is_unconditional, UncheckedWriter& writer) {
  writer.write_varint(terms.size());
  for (const SiteTerm& term : terms) {
    writer.write_varint(rows.size() == 1 ? 0 : find_row_index(rows, *term.row));
    writer.write_varint(term.column);
    writer.write_signed(term.coefficient);
  }
  const SiteTerm& first = terms.front();
  const bool is_whole = terms.size() == first.term_count;
  std::int64_t constant = first.guard_constant;
  if (!is_whole) {
    constant = (constant / first.term_count * std::ssize(terms)) +
               (first.term_index == 0 ? constant % first.term_count : 0);
  }
  writer.write_signed(constant);
  ShareKind kind = is_unconditional && is_whole ? ShareKind::kDecisive : ShareKind::kPartial;
  if (first.is_speculative) {
    kind = is_whole ? ShareKind::kSpeculativeDecisive : ShareKind::kSpeculativePartial;
  }
  writer.write_varint(static_cast<std::uint8_t>(kind));
  writer.write_varint(first.guard_index);
}

/// Encodes a SiteWork.
void encode_work(SortedRows rows, std::span<const SiteTerm> terms, bool is_unconditional,
                 UncheckedWriter& writer) {
  writer.write_varint(rows.size());
  for (const SiteRow* row : rows) {
    write_row_operation(writer, row->operation);
  }
  const auto is_share_end = [&](std::size_t end) {
    return end == terms.size() || terms[end].guard_index != terms[end - 1].guard_index;
  };
  std::size_t share_count = 0;
  for (std::size_t end = 1; end <= terms.size(); ++end) {
    share_count += is_share_end(end) ? 1 : 0;
  }
  writer.write_varint(share_count);
  for (std::size_t begin = 0, end = 1; end <= terms.size(); ++end) {
    if (is_share_end(end)) {
      encode_share(rows, terms.subspan(begin, end - begin), is_unconditional, writer);
      begin = end;
    }
  }
}

/// Fills the first of `rows` from `writes`, with the payloads of updates stored in `payloads`.
void list_written_rows(const std::vector<Write>& writes, const ShardMap& map, ByteWriter& payloads,
                       SiteRow* rows) {
  payloads.clear();
  absl::FixedArray<std::size_t, kInlineCount> ends(writes.size());
  for (std::size_t index = 0; index < writes.size(); ++index) {
    if (writes[index].kind == WriteKind::kUpdate) {
      encode_to(payloads, writes[index].assignments);
      payloads.write_raw(writes[index].row);
    }
    ends[index] = payloads.size();
  }
  for (std::size_t index = 0, begin = 0; index < writes.size(); begin = ends[index++]) {
    const Write& write = writes[index];
    const ByteView payload = write.kind == WriteKind::kUpdate
                                 ? payloads.get_view().substr(begin, ends[index] - begin)
                                 : ByteView(write.row);
    const bool is_replacement = write.kind == WriteKind::kPut && write.was_deleted;
    rows[index] = {map.find_owner(write.site, write.key),
                   {write.key, is_replacement ? WriteKind::kReplace : write.kind, payload,
                    write.returned_columns}};
  }
}

}  // namespace

void encode_write_set(SortedRows rows, std::span<SiteTerm> terms, bool is_unconditional,
                      WriteSet& writes) {
  std::ranges::sort(terms, {}, [](const SiteTerm& term) {
    return std::pair((std::uint64_t{to_number(term.row->shard)} << 32U) | term.guard_index,
                     term.term_index);
  });
  // A row has at most 7 varints with those of its SiteWork, and a term with those of its share.
  std::size_t max_bytes = (rows.size() + terms.size()) * 7 * kMaxVarintBytes;
  for (const SiteRow* row : rows) {
    max_bytes += row->operation.key.size() + row->operation.payload.size() +
                 row->operation.returned_columns.size();
  }
  absl::FixedArray<char, kInlineBytes> buffer(max_bytes);
  UncheckedWriter writer{buffer.data()};
  const auto get_offset = [&] { return static_cast<std::uint32_t>(writer.cursor - buffer.data()); };
  writes.clear();
  auto first_term = terms.begin();
  for (auto first_row = rows.begin(); first_row != rows.end();) {
    const ShardId shard = (*first_row)->shard;
    const auto last_row =
        std::ranges::find_if(first_row, rows.end(), [&](auto* row) { return row->shard != shard; });
    const auto last_term = std::ranges::find_if(
        first_term, terms.end(), [&](const SiteTerm& term) { return term.row->shard != shard; });
    const std::uint32_t begin = get_offset();
    encode_work({first_row, last_row}, {first_term, last_term}, is_unconditional, writer);
    const bool has_write =
        (*first_row)->operation.kind ||
        std::any_of(first_row, last_row, [](auto* row) { return row->operation.kind.has_value(); });
    writes.parts.push_back(
        {shard, begin, get_offset(), !has_write,
         std::any_of(first_term, last_term, std::mem_fn(&SiteTerm::is_speculative))});
    first_row = last_row;
    first_term = last_term;
  }
  writes.bytes.write_raw({buffer.data(), get_offset()});
}

void split_effects(const Effects& effects, const ShardMap& map, bool is_unconditional,
                   WriteSet& writes) {
  std::size_t row_count = effects.writes.size();
  for (const GuardedError& guarded : effects.guards) {
    row_count += guarded.guard.terms.size();
  }
  absl::FixedArray<SiteRow, kInlineCount> rows(row_count);
  list_written_rows(effects.writes, map, writes.scratch, rows.data());
  SiteRow* next_row = rows.data() + effects.writes.size();
  absl::InlinedVector<SiteTerm, kInlineCount> terms;
  for (std::uint32_t guard_index = 0; guard_index < effects.guards.size(); ++guard_index) {
    const Guard& guard = effects.guards[guard_index].guard;
    const auto term_count = static_cast<std::uint32_t>(guard.terms.size());
    for (std::uint32_t index = 0; index < term_count; ++index) {
      const GuardTerm& term = guard.terms[index];
      *next_row = {map.find_owner(term.site, term.key), {term.key}};
      terms.push_back({next_row++, guard_index, index, term_count, term.column, term.coefficient,
                       guard.constant, effects.guards[guard_index].is_speculative()});
    }
  }
  absl::FixedArray<const SiteRow*, kInlineCount> sorted(row_count);
  std::ranges::transform(rows, sorted.begin(), [](const SiteRow& row) { return &row; });
  // Of equal rows, the write has the lowest address, and so is the one that stays.
  const auto get_order = [](const SiteRow* row) {
    return std::tuple(row->shard, row->operation.key, row);
  };
  // The writes of one scan are in order.
  if (row_count <= kInlineCount || !std::ranges::is_sorted(sorted, {}, get_order)) {
    std::ranges::sort(sorted, {}, get_order);
  }
  const auto duplicates = std::ranges::unique(
      sorted, {}, [](const SiteRow* row) { return std::pair(row->shard, row->operation.key); });
  encode_write_set({sorted.begin(), duplicates.begin()}, terms, is_unconditional, writes);
  writes.returned = effects.returned;
}

}  // namespace firmdb::program
