#include "shard/stream_access.h"

#include <random>

#include "state/outcome_prefix.h"

namespace firmdb::shard {

using protocol::StreamKind;

namespace {

/// A role sees the outcomes of the procedures that it may execute, or all with SELECT on
/// firmdb_transactions.
Access get_outcome_access(const program::Role& role, const program::Catalog& catalog,
                          const state::OutcomeStore& outcomes, ByteView name,
                          std::uint64_t sequence) {
  if (can_read_table(role, program::kTransactionsTable)) {
    return Access::kVisible;
  }
  const auto start = outcomes.procedure_starts.find(absl::string_view(name.data(), name.size()));
  if (start != outcomes.procedure_starts.end() &&
      role.dropped_objects.contains(start->second.find_procedure_id(sequence))) {
    return Access::kVisible;
  }
  const program::Program* procedure = catalog.find_procedure(name);
  if (procedure == nullptr || !role.executable_procedures.contains(procedure->id)) {
    return Access::kHidden;
  }
  if (start == outcomes.procedure_starts.end()) {
    return Access::kVisible;
  }
  if (start->second.id != procedure->id) {
    return Access::kUnknown;
  }
  return sequence >= start->second.first_sequence ? Access::kVisible : Access::kHidden;
}

Access get_change_access(const program::Role& role, const program::Catalog& catalog,
                         ByteView change) {
  const auto table = static_cast<program::TableId>(ByteReader(change).read_varint());
  if (can_read_table(role, table) || role.dropped_objects.contains(table)) {
    return Access::kVisible;
  }
  return table >= catalog.source.next_id ? Access::kUnknown : Access::kHidden;
}

}  // namespace

Access get_subject_access(const program::Role& role, const program::Catalog& catalog,
                          const state::ShardState& state, StreamKind kind, ByteView subject,
                          std::uint64_t sequence) {
  if (role.is_administrator) {
    return Access::kVisible;
  }
  const Access access = kind == StreamKind::kChanges
                            ? get_change_access(role, catalog, subject)
                            : get_outcome_access(role, catalog, state.outcomes, subject, sequence);
  return access == Access::kHidden && catalog.source.version < state.min_role_version
             ? Access::kUnknown
             : access;
}

Access get_access(const program::Role& role, const program::Catalog& catalog,
                  const state::ShardState& state, StreamKind kind, std::uint64_t sequence) {
  const ByteView record = get_stream(state, kind).get_record(sequence);
  return get_subject_access(
      role, catalog, state, kind,
      kind == StreamKind::kChanges ? record : state::peek_outcome_prefix(record).procedure,
      sequence);
}

state::StreamOriginRecord draw_origins(ShardId shard, WallTime time) {
  const auto microseconds = static_cast<std::uint64_t>(time.time_since_epoch().count());
  std::seed_seq seed{std::uint64_t{to_number(shard)}, microseconds, microseconds >> 32U};
  std::mt19937_64 generator(seed);
  const auto draw_origin = [&] { return (std::uint64_t{1} << 62U) + (generator() >> 3U); };
  return {draw_origin(), draw_origin()};
}

std::optional<Error> check_restore_finished(const program::Catalog& catalog,
                                            const state::ShardState& state) {
  // A restore marks the sites before it sends its first definitions.
  const bool awaits_definitions = catalog.source.version == 0 &&
                                  state.outcomes.max_restored_deadline != WallTime() &&
                                  state.recovery.disk_incarnation == 0;
  if (!awaits_definitions && catalog.find_role(protocol::kRestoreMarkerRole) == nullptr) {
    return std::nullopt;
  }
  return Error{Reason::kSiteUnreachable,
               fmt::format("site {} is being restored: follow its changes once `firmdb restore` "
                           "has finished",
                           get_site(state.shard))};
}

Result<std::uint64_t> resolve_start_sequence(const state::RecordRing& stream,
                                             const protocol::Subscribe& request) {
  const std::uint64_t sequence = request.start_sequence == 0
                                     ? stream.get_origin()
                                     : request.start_sequence.value_or(stream.get_end_sequence());
  if (sequence >= stream.get_origin() && sequence <= stream.get_end_sequence()) {
    return sequence;
  }
  return Error{
      Reason::kInvalidRequest,
      fmt::format("start_sequence {} is outside this stream's range, {} to {}: it belongs to "
                  "another stream, site or cluster, such as the one before a restore or a "
                  "start from copied files",
                  sequence, stream.get_origin(), stream.get_end_sequence())};
}

}  // namespace firmdb::shard
