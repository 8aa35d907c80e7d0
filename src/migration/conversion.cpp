#include "migration/conversion.h"

#include "migration/key_conversion.h"

namespace firmdb::migration {
namespace {

state::BlockHeader convert_header(const format2::AttemptHeader& header) {
  return {.id = convert_id(header.id),
          .criticality = header.criticality,
          .witnesses = {header.witnesses.begin(), header.witnesses.end()}};
}

// An inherited attempt is never validated again, so `guard_index` only has to ascend.
program::SiteWork convert_work(const format2::SiteWork& work) {
  program::SiteWork result;
  for (const format2::RowOperation& row : work.rows) {
    result.rows.push_back({.key = row.key, .payload = row.payload});
    if (row.kind) {
      result.rows.back().kind = static_cast<program::WriteKind>(*row.kind);
    }
  }
  for (const format2::GuardShare& share : work.guards) {
    result.guards.push_back(
        {.constant = share.constant,
         .kind = share.is_decisive ? program::ShareKind::kDecisive : program::ShareKind::kPartial,
         .guard_index = static_cast<std::uint32_t>(result.guards.size())});
    for (const format2::ShareTerm& term : share.terms) {
      result.guards.back().terms.push_back(
          {term.row_index, static_cast<program::ColumnIndex>(term.column), term.coefficient});
    }
  }
  return result;
}

}  // namespace

state::BlockId convert_id(const format2::AttemptId& id) {
  return {.home = id.home, .term = state::Term{id.term}, .sequence = id.sequence};
}

state::ClockRecord convert_clock(const format2::ClockRecord& clock) {
  return {
      .horizon = clock.horizon, .ceiling = clock.ceiling, .oldest_readable = clock.oldest_readable};
}

state::DeciderState convert_decider(const format2::DeciderState& decider) {
  state::DeciderState result{.promised = decider.promised, .is_chosen = decider.is_chosen};
  if (decider.accepted) {
    result.accepted = {.ballot = decider.accepted->ballot};
    if (const std::optional<format2::CommitValue>& commit = decider.accepted->commit) {
      result.accepted->commit = {.timestamp = commit->timestamp, .decided_at = commit->decided_at};
    }
  }
  return result;
}

state::Firing convert_firing(const format2::Firing& firing) {
  state::Firing result{.id = firing.id,
                       .description = Bytes(firing.description),
                       .lineage = {.catalog_version = firing.catalog_version,
                                   .data_deadline = firing.data_deadline,
                                   .descendant_budget = firing.descendant_budget,
                                   .root_rule = firing.root_rule},
                       .handoff_sequence = firing.handoff_sequence};
  if (const std::optional<format2::EpisodeLink>& link = firing.episode) {
    result.episode = convert_link({{Bytes(link->key), link->rule, link->started_at, link->position,
                                    link->committed_positions}},
                                  firing.id);
  }
  if (const std::optional<format2::Contingency>& contingency = firing.contingency) {
    result.contingency = {.id = contingency->id,
                          .description = Bytes(contingency->description),
                          .reserve = contingency->reserve};
  }
  return result;
}

state::Completion convert_completion(const format2::Completion& completion) {
  state::Completion result{.description = Bytes(completion.description),
                           .output = Bytes(completion.output)};
  for (const format2::Firing& child : completion.children) {
    result.unpacked_children.push_back(convert_firing(child));
  }
  return result;
}

state::CatalogChunk convert_catalog_record(const format2::CatalogRecord& record) {
  const program::CatalogSource& source = record.source;
  // A replica without such a checkpoint has no bytes at version 0, and the positions must agree.
  if (source.version == 0) {
    return {};
  }
  state::CatalogHead head{
      .version = source.version, .next_id = source.next_id, .change_ids = record.change_ids};
  for (const program::Definition& definition : source.definitions) {
    if (definition.kind == program::DefinitionKind::kTable) {
      head.table_ids.push_back(definition.id);
    }
  }
  return {.position = {source.version, 0},
          .bytes = encode_bytes(program::CatalogChange{source}),
          .head = std::move(head)};
}

state::CatalogChunk convert_catalog_chunk(const format2::CatalogChunk& chunk) {
  state::CatalogChunk result{.position = {chunk.base_version, chunk.offset},
                             .bytes = Bytes(chunk.bytes)};
  if (const std::optional<format2::CatalogHead>& head = chunk.head) {
    result.head = {.version = head->version,
                   .next_id = head->next_id,
                   .table_ids = head->table_ids,
                   .change_ids = head->change_ids};
  }
  return result;
}

// SlotHeader::parent stays empty. It only orders a child and its running parent, and no parent
// keeps running through a restart.
std::optional<state::VoteRecord> convert_vote(const format2::Vote& vote, ByteWriter& buffer) {
  const std::optional<format2::SiteWork> work = decode_bytes<format2::SiteWork>(vote.work);
  if (!work || work->rows.empty()) {
    return std::nullopt;
  }
  buffer.clear();
  encode_to(buffer, state::SlotHeader{.transaction = vote.header.transaction,
                                      .deadline = vote.header.deadline,
                                      .recovery_lead = vote.header.recovery_lead});
  encode_to(buffer, encode_bytes(convert_work(*work)));
  return state::VoteRecord{.header = convert_header(vote.header),
                           .slots = kSlotMask,
                           .yes_slots = kSlotMask,
                           .promised_slots = vote.is_promised ? kSlotMask : 0,
                           .proposal = vote.timestamp,
                           .work = buffer.get_view()};
}

// Format 2 logs an attempt's timeline only with its commit, so the deadline is its only known time.
state::BlockRecord convert_attempt(const format2::AttemptRecord& attempt, ByteWriter& buffer) {
  const format2::AttemptHeader& header = attempt.header;
  const Bytes completion = encode_bytes(convert_completion(attempt.completion));
  const state::HomeSlot slot{.transaction = header.transaction,
                             .deadline = header.deadline,
                             .timeline = {.started_at = header.deadline},
                             .completion = completion};
  state::BlockRecord result{.header = convert_header(header),
                            .slots = encode_temporary(slot, buffer)};
  for (const ShardId participant : attempt.participants) {
    result.participants.push_back({participant, kSlotMask});
  }
  return result;
}

}  // namespace firmdb::migration
