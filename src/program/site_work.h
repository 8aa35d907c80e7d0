// What one attempt asks of one site. The field order of these structs is part of the wire and disk
// formats.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "program/operations.h"

namespace firmdb::program {

struct RowOperation {
  ByteView key;
  /// nullopt: the row is only guarded.
  std::optional<WriteKind> kind;
  /// The encoded assignments of an update and then its Table::row_padding, or else a whole row.
  ByteView payload;
  /// As in Write.
  ByteView returned_columns;

  /// The byte after the key.
  enum Form : std::uint8_t { kWithoutKind, kWithKind, kWithReturnedColumns };

  [[nodiscard]] Form get_form() const {
    return !returned_columns.empty() ? kWithReturnedColumns : kind ? kWithKind : kWithoutKind;
  }
  [[nodiscard]] bool has_whole_row() const {
    return kind == WriteKind::kPut || kind == WriteKind::kReplace;
  }
};

[[gnu::always_inline]] inline RowOperation read_row_operation(ByteReader& reader) {
  RowOperation operation{.key = reader.read_sized()};
  const std::uint8_t form = reader.read_byte();
  if (form != RowOperation::kWithoutKind) {
    const std::uint64_t kind = reader.read_varint();
    if (kind > static_cast<std::uint64_t>(WriteKind::kMaxValue)) [[unlikely]] {
      reader.set_failed();
    }
    operation.kind = static_cast<WriteKind>(kind);
  }
  operation.payload = reader.read_sized();
  if (form == RowOperation::kWithReturnedColumns) {
    operation.returned_columns = reader.read_sized();
  }
  return operation;
}

/// `Writer` is like a ByteWriter.
template <typename Writer>
[[gnu::always_inline]] inline void write_row_operation(Writer& writer,
                                                       const RowOperation& operation) {
  const auto write_sized = [&](ByteView bytes) {
    writer.write_varint(bytes.size());
    writer.write_raw(bytes);
  };
  write_sized(operation.key);
  writer.write_varint(operation.get_form());
  if (operation.kind) {
    writer.write_varint(static_cast<std::uint8_t>(*operation.kind));
  }
  write_sized(operation.payload);
  if (!operation.returned_columns.empty()) {
    write_sized(operation.returned_columns);
  }
}

inline void encode_to(ByteWriter& writer, const RowOperation& operation) {
  write_row_operation(writer, operation);
}
inline void decode_from(ByteReader& reader, RowOperation& operation) {
  operation = read_row_operation(reader);
}

struct ShareTerm {
  /// Index into SiteWork::rows.
  std::uint32_t row_index = 0;
  ColumnIndex column = 0;
  std::int32_t coefficient = 0;
};

enum class ShareKind : std::uint8_t {
  /// Home decides the guard, from the shares of all sites.
  kPartial,
  /// A negative value of this share alone aborts the transaction.
  kDecisive,
  /// The same two for a speculative guard, whose failure restarts the transaction.
  kSpeculativePartial,
  kSpeculativeDecisive,
  kMaxValue = kSpeculativeDecisive,
};

/// One site's terms of a Guard, with a part of its constant. The guard holds if the shares sum to 0
/// or more, so it certainly holds if every share is 0 or more.
struct GuardShare {
  absl::InlinedVector<ShareTerm, 2> terms;
  std::int64_t constant = 0;
  ShareKind kind = ShareKind::kPartial;
  /// Among the attempt's guards, in program order.
  std::uint32_t guard_index = 0;

  [[nodiscard]] bool is_speculative() const { return kind >= ShareKind::kSpeculativePartial; }
};

/// As a cell, it is NULL exactly if the row is missing.
inline constexpr ColumnIndex kExistenceColumn = UINT16_MAX;

/// A cell on which a speculative guard depends. The value of a double is its rank.
struct CellValue {
  Key key;
  ColumnIndex column = 0;
  std::optional<std::int64_t> value;
};

struct SiteWork {
  /// In key order, and distinct.
  absl::InlinedVector<RowOperation, 1> rows;
  /// In guard order.
  absl::InlinedVector<GuardShare, 1> guards;
};

}  // namespace firmdb::program
