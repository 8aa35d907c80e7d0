// The log records of definitions and the arming of rules.
#pragma once

#include "base/codec.h"
#include "program/arming_rights.h"
#include "program/catalog.h"
#include "program/catalog_writer.h"

namespace firmdb::state {

/// A position in a CatalogLog. Committed bytes at a position are the same at every site.
struct CatalogPosition {
  /// The version at which the log was last rewritten, or 0.
  program::CatalogVersion base_version = 0;
  std::uint64_t offset = 0;

  auto operator<=>(const CatalogPosition&) const = default;
};

/// What a shard knows of a catalog version without decoding it.
struct CatalogHead {
  program::CatalogVersion version = 0;
  std::uint32_t next_id = program::kFirstDefinitionId;
  std::vector<program::TableId> table_ids;
  /// The most recent protocol::Define::change_id values, to recognize a retransmission.
  std::vector<std::uint64_t> change_ids;
  program::CatalogWriter writer;
  /// Set in a version that changes `writer`, because the list otherwise spreads separately, and the
  /// new writer must extend the latest one.
  program::RevocationList revocations;
};

struct CatalogChunk {
  CatalogPosition position;
  Bytes bytes;
  /// Set if `bytes` ends a version, which takes effect with this record.
  std::optional<CatalogHead> head;

  [[nodiscard]] CatalogPosition get_end() const {
    return {position.base_version, position.offset + bytes.size()};
  }
};

/// Shares an entry with the last CatalogChunk of a script, so that no copy of its request runs it
/// again. Both times are steady time minus ClockRecord::forward_offset, which no step changes.
struct ScriptRecord {
  /// protocol::Define::change_id.
  std::uint64_t change_id = 0;
  WallTime applied_at;
  /// The client has stopped sending the request by this time.
  WallTime expires_at;
};

/// Later changes may have been written under the privileges of this catalog version.
struct RoleVersionRecord {
  program::CatalogVersion version = 0;
};

/// Changes from other sites or from the history, checked against the program::RevocationList.
struct ArmingCheckRecord {
  std::vector<program::CheckedChange> authorized_changes;
  std::vector<program::ArmingChange> rejected_changes;
};

/// New tags: 104 to 113.
using CatalogRecords = TaggedVariant<Tagged<31, ScriptRecord>, Tagged<32, RoleVersionRecord>,
                                     Tagged<45, program::RevocationList>,
                                     Tagged<47, ArmingCheckRecord>, Tagged<104, CatalogChunk>>;

struct ApplyContext;
void apply_record(ApplyContext& context, CatalogChunk& chunk);
void apply_record(ApplyContext& context, const ScriptRecord& record);
void apply_record(ApplyContext& context, const RoleVersionRecord& record);
void apply_record(ApplyContext& context, const program::RevocationList& record);
void apply_record(ApplyContext& context, const ArmingCheckRecord& record);

}  // namespace firmdb::state
