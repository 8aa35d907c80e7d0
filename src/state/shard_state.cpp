#include "state/shard_state.h"

#include <boost/hana/functional/overload.hpp>

#include "base/assert.h"
#include "base/codec.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kPrefetchedRecordCount = 24;
constexpr std::size_t kTypicalSlotCount = 16;
constexpr std::size_t kCollectedEpisodeSlots = 2;
constexpr std::string_view kUnorderedMessage =
    "started while an earlier firing of its sensor was unreachable or undecided";
constexpr std::string_view kNoHandoffMessage =
    "no handoff arrived in time; the parent may not have committed";
constexpr std::string_view kOverdueHandoffMessage =
    "its site has not confirmed the handoff; that site's stream will have the outcome";
constexpr std::string_view kUnknownOutcomeMessage =
    "no witness has answered; another record will have the outcome";

/// No outcome in shadow mode is a commit, so that no client acts on one.
void mark_shadow_verdict(Verdict& verdict, const Completion& completion) {
  if (std::exchange(verdict.status, Status::kAborted) != Status::kCommitted) {
    std::string& message = verdict.error.message;
    message.insert(0, message.empty() ? "in shadow mode" : "in shadow mode: ");
    return;
  }
  verdict.error = {Reason::kShadow, completion.shadow_writes};
}

class RecordApplier {
 public:
  RecordApplier(ShardState& state, StateObserver& observer) : state_(state), observer_(observer) {}

  void apply_record(Record& record) {
    visit_alternative(*this, record);
    for (RowEpisodes* row : members_.take_updated_rows()) {
      state_.count_episodes(*row);
    }
  }

  void operator()(const ClockRecord& record) {
    ClockRecord& clock = state_.clock;
    if (state_.history.is_run_unverified && record.step_offset > clock.step_offset) [[unlikely]] {
      state_.arming.forget_disarming_ages(record.horizon - record.step_offset);
    }
    // Only a serving leader advances the horizon.
    state_.history.is_run_unverified &= record.horizon <= clock.horizon;
    clock.horizon = std::max(clock.horizon, record.horizon);
    clock.ceiling = std::max(clock.ceiling, record.ceiling);
    clock.oldest_readable = std::max(clock.oldest_readable, record.oldest_readable);
    clock.step_offset = std::max(clock.step_offset, record.step_offset);
    clock.forward_offset = std::max(clock.forward_offset, record.forward_offset);
    clock.eviction_time = std::max(clock.eviction_time, record.eviction_time);

    // The horizon trails the entry's steady time by less than this.
    state_.votes.stamp_hold_offs(clock.horizon + (2 * kAnswerGrace) - clock.forward_offset);
    state_.arming.stamp_adoptions(clock.horizon + kAnswerGrace - clock.forward_offset);
    state_.outcomes.drop_expired(clock.horizon);
    state_.rows.collect_garbage(clock.oldest_readable);
    state_.collect_episodes(kCollectedEpisodeSlots);
    state_.events.run_maintenance(std::min(clock.eviction_time, clock.horizon - clock.step_offset));
  }

  void operator()(const TimeGapRecord& /*record*/) {
    state_.rows.expire_readings(state_.clock.ceiling);
    std::vector<TransactionId> dependent_ids;
    state_.firings.visit_all([&](const Firing& firing) {
      if (firing.lineage.has_data_deadline()) {
        dependent_ids.push_back(firing.id);
      }
    });
    for (const TransactionId& id : dependent_ids) {
      state_.firings.find_for_update(id)->lineage.data_deadline = program::kUnknownExpiry;
    }
  }

  void operator()(const ReadingRecord& record) { state_.rows.apply_reading(record); }

  void operator()(const EpisodeRecord& record) {
    RowEpisodes& row = state_.episodes.find_or_insert(record.key);
    const bool is_new_row = row.episodes.empty();
    row.apply_record(record);
    state_.count_episodes(row);
    if (row.episodes.empty()) {
      state_.episodes.erase(row);
    } else if (is_new_row) {
      // The collection keeps pace with new rows.
      state_.collect_episodes(kCollectedEpisodeSlots);
    }
  }

  void operator()(const PickupRecord& record) {
    if (Episode* episode = members_.find_episode(record.key, record.rule)) {
      episode->definition_hash = record.definition_hash;
    }
  }

  void operator()(const SkippedSampleRecord& record) {
    if (Episode* episode = members_.find_episode(record.key, record.rule)) {
      episode->skipped_sample = record.sample;
    }
  }

  // The leader that fires a rule admits the firing itself, unless it has another home.
  void operator()(Firing& firing) {
    if (const Firing& stored = store_firing(std::move(firing));
        stored.id.get_home() != state_.site) {
      observer_.on_firing_logged(stored);
    }
  }

  void operator()(const VoteRecord& record) {
    if (const SlotMask parent_slots = state_.votes.apply_vote(record); parent_slots != 0) {
      for (ExpectedFiring& child : state_.votes.list_children({record.header.id, parent_slots})) {
        ExpectedFiring& stored = state_.expected_firings.find_or_insert(child.id);
        stored = std::move(child);
        observer_.on_firing_expected(stored);
      }
    }
    observer_.on_vote_logged(record);
  }

  void operator()(const ResolveRecord& record) {
    if (!record.commit_timestamp && state_.expected_firings.size() > 0) {
      for (const ExpectedFiring& child : state_.votes.list_children({record.block, record.slots})) {
        erase_key(state_.expected_firings, child.id);
      }
    }
    state_.votes.apply_resolution(record);
    observer_.on_resolution_logged(record);
  }

  void operator()(const ApplyRecord& record) {
    observer_.on_writes_applied(state_.votes.apply_writes(record));
  }

  void operator()(const WatermarkRecord& record) {
    for (const Watermark& added : record.watermarks) {
      state_.watermarks.merge(added);
      const Watermark& watermark = state_.watermarks.by_home[added.floor.home];
      state_.votes.get_map().drop_closed(
          watermark, [](const VotedBlock& block) { return !block.votes.empty(); });
      state_.witnessed_blocks.drop_closed(watermark, [](const WitnessedBlock&) { return false; });
    }
  }

  void operator()(const BlockRecord& record) {
    HomeBlock& block = state_.home_blocks.insert(record.header.id);
    block.block = {record.header, record.participants, Bytes(record.slots)};
    block.offsets.reserve(kTypicalSlotCount);
    for (ByteReader reader(record.slots); !reader.is_at_end();) {
      block.offsets.push_back(record.slots.size() - reader.get_remaining().size());
      HomeSlot slot;
      decode_from(reader, slot);
    }
    observer_.on_block_logged(record.header.id);
  }

  void operator()(const CommitRecord& record) {
    update_home_slots(
        record.block, record.slots, &record,
        [&](DeciderState& decider) {
          if (decider.promised == kCommitBallot) {
            decider = {.accepted = Acceptance{kCommitBallot, record.value}, .is_chosen = true};
          }
        },
        [](SlotMask, const DeciderState&) {});
  }

  void operator()(const BallotRecord& record) {
    const BallotRequest& request = record.request;
    const auto notify = [&](SlotMask slots, const DeciderState& decider) {
      observer_.on_ballot_logged(record, slots, decider);
    };
    if (request.block.home == state_.site) {
      update_home_slots(
          request.block, request.slots, nullptr,
          [&](DeciderState& decider) {
            apply_ballot_step(decider, request.step, request.input, true);
          },
          notify);
      return;
    }
    // Invariant: a witness that has dropped its state of a block never votes on it again.
    if (state_.watermarks.is_closed(request.block)) {
      return;
    }
    // Invariant: a slot accepts only against every promise that precedes this record in the log.
    BlockBallots& ballots = state_.witnessed_blocks.find_or_insert(request.block).ballots;
    ballots.add_slots(request.slots);
    ballots.update_groups(request.slots, [&](SlotMask slots, DeciderState& decider) {
      apply_ballot_step(decider, request.step, request.input, record.partner == request.block.home);
      notify(slots, decider);
    });
  }

  void operator()(FinishRecord& record) {
    finish_transaction(
        record.id, record.verdict, record.completion,
        record.completion.shadow_writes.empty() ? FiringResult::kNoWrite : FiringResult::kWritten);
  }

  void operator()(const ForgetRecord& record) {
    for (const BlockId& id : record.blocks) {
      erase_key(state_.home_blocks, id);
      observer_.on_block_forgotten(id);
    }
  }

  // Invariant (P4): the parent's vote precedes the handoff in this log, and only the handoff or the
  // parent's abort removes an expected firing. So a refused child never starts.
  void operator()(HandoffRecord& record) {
    if (!state_.handoff_channels[record.source].mark_received(record.firing.handoff_sequence)) {
      return;
    }
    ExpectedFiring* expected = state_.expected_firings.find(record.firing.id);
    const bool is_refused = expected != nullptr && expected->is_refused;
    if (expected != nullptr) {
      state_.expected_firings.erase(*expected);
    }
    if (is_refused) {
      members_.prepare_outcome(record.firing);
      members_.settle_member(record.firing, FiringResult::kFailed);
      observer_.on_handoff_discarded(record.firing.id);
    } else {
      add_firing(std::move(record.firing));
    }
  }

  // Invariant (P4): the contingency does not run either, because the parent may have aborted.
  void operator()(const RefusalRecord& record) {
    ExpectedFiring* firing = state_.expected_firings.find_for_update(record.id);
    if (firing == nullptr || std::exchange(firing->is_refused, true)) {
      return;
    }
    const Verdict verdict{Status::kRefused,
                          {Reason::kSiteUnreachable, std::string(kNoHandoffMessage)},
                          {},
                          record.refused_at,
                          {.started_at = record.refused_at}};
    const auto add_refusal = [&](const TransactionId& id, ByteView description) {
      state_.events.add_firing({}, state_.outcomes.add_outcome(id, description, verdict, {}),
                               record.refused_at, {});
    };
    add_refusal(record.id, firing->description);
    if (firing->contingency) {
      add_refusal(firing->contingency->id, firing->contingency->description);
    }
  }

  void operator()(const UnknownOutcomeRecord& record) {
    HomeBlock* block = state_.home_blocks.find_for_update(record.block);
    if (block == nullptr) {
      return;
    }
    for (const Slot index : SlotRange(record.slots & ~block->unknown_slots)) {
      const HomeSlot slot = block->decode_slot(index);
      const Firing* firing = state_.firings.find(slot.transaction);
      if (firing != nullptr && !block->ballots.get_value(index).is_chosen) {
        const Error error{Reason::kInProgress, std::string(kUnknownOutcomeMessage)};
        state_.outcomes.add_outcome(
            firing->id, firing->description,
            {Status::kOutcomeUnknown, error, {}, record.reported_at, slot.timeline}, {});
      }
    }
    block->unknown_slots |= record.slots;
  }

  void operator()(const HandoffResultRecord& record) {
    if (Firing* firing = state_.firings.find_for_update(record.id)) {
      settle_member(*firing, record.result);
      firing->episode.reset();
    }
  }

  void operator()(const HandoffProgressRecord& record) {
    Firing* firing = state_.firings.find_for_update(record.id);
    if (firing != nullptr && firing->episode) {
      members_.settle_root(*firing, record.progress);
      observer_.on_firing_ended(*firing);
      firing->episode.reset();
    }
  }

  void operator()(const HandoffUnknownRecord& record) {
    Firing* firing = state_.firings.find_for_update(record.id);
    if (firing != nullptr && firing->episode && !firing->is_result_unknown()) {
      members_.mark_unknown(*firing);
      observer_.on_firing_ended(*firing);
      firing->episode->extension.is_result_unknown = true;
    }
    if (firing != nullptr && firing->episode && record.progress) {
      members_.adopt_progress(*firing, *record.progress);
    }
  }

  void operator()(const HandoffOverdueRecord& record) {
    if (const Firing* firing = state_.firings.find(record.id)) {
      const Error error{Reason::kSiteUnreachable, std::string(kOverdueHandoffMessage)};
      state_.outcomes.add_outcome(firing->id, firing->description,
                                  {Status::kOutcomeUnknown, error, {}, record.reported_at}, {});
    }
  }

  void operator()(const HandoffReleaseRecord& record) {
    erase_key(state_.handed_families, record.id);
  }

  void operator()(const HandoffDoneRecord& record) {
    (*this)(HandoffResultRecord{record.id});
    erase_key(state_.firings, record.id);
    state_.unordered_firings.erase(record.id);
  }

  void operator()(const UnorderedRecord& record) {
    if (state_.firings.find(record.id) != nullptr) {
      state_.unordered_firings.insert(record.id);
    }
  }

  void operator()(OwnerRecord& record) {
    if (record.role.empty()) {
      state_.outcomes.client_roles.clear_value(record.id.get_client_deadline(), record.id);
    }
    state_.outcomes.client_roles.insert(record.id.get_client_deadline(), record.id,
                                        std::move(record.role));
  }

  void operator()(CatalogChunk& chunk) {
    if (chunk.head) {
      state_.events.settle_batches(*chunk.head);
    }
    state_.apply_catalog_chunk(std::move(chunk));
  }

  void operator()(CursorRecord& record) {
    if (record.cursor) {
      state_.cursors[record.name] = std::move(*record.cursor);
    } else {
      state_.cursors.erase(record.name);
    }
  }

  void operator()(const FenceRecord& record) { state_.fences.apply_record(record); }
  void operator()(const ScriptRecord& record) { state_.scripts.apply_record(record); }
  void operator()(const RoleVersionRecord& record) {
    state_.min_role_version = std::max(state_.min_role_version, record.version);
  }
  void operator()(const ProcedureRecord& record) { state_.outcomes.apply_record(record); }
  void operator()(const RestoreRecord& record) { state_.outcomes.apply_record(record); }

  void operator()(const RetentionRecord& record) { state_.retention = record; }

  void operator()(const EventPolicy& policy) { state_.events.policy = policy; }

  void operator()(RuleChangeBatch& batch) { state_.events.stage_batch(std::move(batch)); }

  void operator()(const StreamOriginRecord& record) { state_.set_stream_origins(record); }

  void operator()(const StreamRenumberRecord& record) { state_.renumber_streams(record.origins); }

  void operator()(const IncarnationRecord& record) {
    IncarnationTable& table = state_.incarnations;
    // 0 withdraws the expectation that the site has been upgraded.
    if (record.incarnation == 0 && table.get_incarnation(record.site) == kUpgradedIncarnation) {
      table.by_site[record.site] = 0;
    } else {
      table.apply_record(record);
    }
  }
  void operator()(const RunRecord& record) { state_.history.apply_record(record); }
  void operator()(const PeerPointRecord& record) { state_.history.apply_record(record); }
  void operator()(const Format3PeerPointRecord& record) {
    (*this)(PeerPointRecord{record.site, record.point.convert_point()});
  }
  void operator()(const BranchRecord& record) { state_.history.branch = record; }
  void operator()(const RollbackRecord& record) { state_.history.rollback = record; }

  void operator()(const program::RevocationList& record) {
    state_.arming.merge_revocations(record);
  }
  void operator()(const ArmingRecord& record) {
    for (const program::ArmingChange& change : record.changes) {
      merge_arming_change({change});
    }
  }
  void operator()(const ArmingCheckRecord& record) {
    for (const program::CheckedChange& checked : record.authorized_changes) {
      merge_arming_change(checked);
    }
    for (const program::ArmingChange& change : record.rejected_changes) {
      state_.arming.record_rejection(change);
    }
  }
  void operator()(const BootRecord& record) { state_.boot.apply_record(record); }

 private:
  void merge_arming_change(const program::CheckedChange& checked) {
    using enum program::RuleAction;
    if (const program::ArmingChange& change = checked.change; state_.arming.merge_change(checked)) {
      state_.events.add_rule_change({change.changed_at,
                                     change.role,
                                     state_.catalog.get_version(),
                                     {change.is_armed ? kArm : kDisarm, change.rule_name}});
    }
  }

  template <typename Map, typename Key>
  static void erase_key(Map& map, const Key& key) {
    if (auto* value = map.find(key)) {
      map.erase(*value);
    }
  }

  /// Calls `update(DeciderState&)` for the slots that are not chosen, and then completes them or
  /// calls `notify`. `commit_record` is nullptr for a step of recovery.
  template <typename Updater, typename Notifier>
  void update_home_slots(const BlockId& id, SlotMask slots, const CommitRecord* commit_record,
                         Updater update, Notifier notify) {
    HomeBlock* block = state_.home_blocks.find_for_update(id);
    if (block == nullptr) {
      return;
    }
    block->ballots.add_slots(slots);
    block->ballots.update_groups(slots, [&](SlotMask group, DeciderState& decider) {
      if (decider.is_chosen) {
        return;
      }
      update(decider);
      decider.is_chosen |= block->block.header.witnesses.empty() && decider.accepted;
      if (!decider.is_chosen) {
        notify(group, decider);
        return;
      }
      observer_.on_slots_chosen(id, group, decider);
      if (decider.accepted->commit) {
        complete_commits(*block, group, *decider.accepted->commit, commit_record);
      }
    });
  }

  void complete_commits(const HomeBlock& block, SlotMask slots, const CommitValue& value,
                        const CommitRecord* record) {
    // Every later leader must order the children after a commit that recovery chose.
    state_.clock.ceiling = std::max(state_.clock.ceiling, value.timestamp);
    absl::InlinedVector<HomeSlot, kTypicalSlotCount> committed;
    for (const Slot index : SlotRange(slots)) {
      state_.firings.prefetch(committed.emplace_back(block.decode_slot(index)).transaction,
                              PrefetchStage::kBucket);
    }
    for (const HomeSlot& slot : committed) {
      state_.firings.prefetch(slot.transaction, PrefetchStage::kNode);
    }
    for (const HomeSlot& slot : committed) {
      if (const Firing* firing = state_.firings.find(slot.transaction)) {
        prefetch_elements(firing->description);
        observer_.prefetch_outcome(*firing);
      }
    }
    for (const HomeSlot& slot : committed) {
      Verdict verdict{Status::kCommitted, {}, value.timestamp, value.decided_at, slot.timeline};
      if (record != nullptr) {
        verdict.timeline.voted = record->voted_at - slot.timeline.started_at;
        verdict.timeline.proposed = record->proposed_at - slot.timeline.started_at;
      }
      Completion completion;
      if (ByteReader reader(slot.completion); !reader.is_at_end()) {
        decode_from(reader, completion);
      }
      finish_transaction(slot.transaction, verdict, completion, FiringResult::kWritten);
    }
  }

  void add_firing(Firing firing) { observer_.on_firing_logged(store_firing(std::move(firing))); }

  const Firing& store_firing(Firing firing) {
    if (const SiteId home = firing.id.get_home(); home != state_.site) {
      firing.handoff_sequence = state_.handoff_channels[home].sent_count++;
    }
    Firing& stored = state_.firings.find_or_insert(firing.id);
    stored = std::move(firing);
    return stored;
  }

  // Invariant (P4): a transaction's outcome, the removal of its firing and the addition of its
  // children are one step, and a triggered transaction ends only while its firing is present.
  void finish_transaction(const TransactionId& id, Verdict& verdict, Completion& completion,
                          FiringResult result_if_committed) {
    if (state_.unordered_firings.erase(id) > 0 && verdict.error.message.empty()) {
      verdict.error.message = kUnorderedMessage;
    }
    Firing* firing = id.is_from_client() ? nullptr : state_.firings.find_for_update(id);
    FIRMDB_ASSERT(id.is_from_client() || firing != nullptr);
    // A firing that is held off runs no contingency, but its episode retries it.
    const FiringResult result =
        verdict.status == Status::kCommitted ? result_if_committed : FiringResult::kFailed;
    const bool needs_contingency = verdict.has_failed();
    if (firing != nullptr) {
      members_.prepare_outcome(*firing);
    }
    if (firing != nullptr && result == FiringResult::kFailed) {
      members_.record_failure(*firing);
      if (firing->lineage.is_interrupted()) [[unlikely]] {
        verdict.error.message = kInterruptionMessage;
      }
    }
    if (firing != nullptr && firing->lineage.is_shadow()) [[unlikely]] {
      mark_shadow_verdict(verdict, completion);
    }
    for (program::ArmingChange& change : completion.arming_changes) {
      state_.arming.stamp_change(change, verdict.decided_at, state_.site);
      merge_arming_change({change});
      state_.arming.record_transaction(id, change.rule);
    }
    const Bytes& description = firing != nullptr ? firing->description : completion.description;
    const ByteView outcome =
        state_.outcomes.add_outcome(id, description, verdict, completion.output);
    if (firing != nullptr) {
      state_.events.add_firing(*firing, outcome, verdict.decided_at, completion.samples);
    }
    observer_.on_outcome_logged(id, verdict, outcome);
    for (Firing& child : completion.children) {
      if (firing != nullptr) {
        // A predicted attempt made its children before its own parent's readings were known.
        child.lineage.data_deadline =
            std::min(child.lineage.data_deadline, firing->lineage.data_deadline);
        members_.add_child(*firing, child);
      }
      add_firing(std::move(child));
    }
    if (firing != nullptr) {
      settle_firing(*firing, verdict, result, needs_contingency);
      state_.firings.erase(*firing);
    }
  }

  void settle_firing(Firing& firing, const Verdict& verdict, FiringResult result,
                     bool needs_contingency) {
    if (firing.contingency && needs_contingency) {
      // The contingency replaces it in its episode.
      add_firing(firing.take_contingency());
      if (firing.episode) {
        observer_.on_firing_ended(firing);
      }
      return;
    }
    if (firing.contingency) {
      const ByteView outcome = state_.outcomes.add_outcome(
          firing.contingency->id, firing.contingency->description,
          {.error = {Reason::kNotNeeded}, .decided_at = verdict.decided_at}, {});
      state_.events.add_firing(firing, outcome, verdict.decided_at, {});
    }
    settle_member(firing, result);
  }

  void settle_member(const Firing& firing, FiringResult result) {
    members_.settle_member(firing, result);
    if (firing.episode) {
      observer_.on_firing_ended(firing);
    }
  }

  ShardState& state_;
  StateObserver& observer_;
  MemberCounter members_{state_.episodes, state_.handed_families};
};

void prefetch_record(ShardState& state, const Record& record, PrefetchStage stage) {
  visit_alternative(
      boost::hana::overload(
          [&](const ReadingRecord& body) { state.rows.prefetch_row(body.key, stage); },
          [&](const EpisodeRecord& body) { state.episodes.prefetch(body.key, stage); },
          [&](const VoteRecord& body) { state.votes.get_map().prefetch(body.header.id, stage); },
          [&](const ResolveRecord& body) { state.votes.get_map().prefetch(body.block, stage); },
          [&](const CommitRecord& body) { state.home_blocks.prefetch(body.block, stage); },
          [&](const FinishRecord& body) { state.firings.prefetch(body.id, stage); },
          [](const auto&) {}),
      record);
}

/// Follows the last stage of prefetch_record().
void prefetch_contents(ShardState& state, const Record& record) {
  if (const auto* resolution = std::get_if<ResolveRecord>(&record)) {
    state.votes.prefetch_votes(resolution->block);
  } else if (const auto* commit = std::get_if<CommitRecord>(&record)) {
    if (const HomeBlock* block = state.home_blocks.find(commit->block)) {
      prefetch_elements(block->offsets);
      prefetch_elements(block->block.slots);
    }
  }
}

}  // namespace

bool HandoffChannel::mark_received(std::uint64_t sequence) {
  const auto position = std::ranges::lower_bound(received_sequences, sequence);
  if (sequence < received_prefix ||
      (position != received_sequences.end() && *position == sequence)) {
    return false;
  }
  received_sequences.insert(position, sequence);
  auto next = received_sequences.begin();
  for (; next != received_sequences.end() && *next == received_prefix; ++next) {
    ++received_prefix;
  }
  received_sequences.erase(received_sequences.begin(), next);
  return true;
}

void ShardState::apply_records(ByteView encoded, StateObserver& observer) {
  RecordApplier applier(*this, observer);
  ByteReader reader(encoded);
  while (!reader.is_at_end()) {
    absl::InlinedVector<Record, kPrefetchedRecordCount> records;

    while (!reader.is_at_end() && records.size() < kPrefetchedRecordCount) {
      decode_from(reader, records.emplace_back());
      FIRMDB_ASSERT(!reader.has_failed());
    }
    for (const PrefetchStage stage : kPrefetchStages) {
      for (const Record& record : records) {
        prefetch_record(*this, record, stage);
      }
    }
    for (const Record& record : records) {
      prefetch_contents(*this, record);
    }
    for (Record& record : records) {
      applier.apply_record(record);
    }
  }
}

void ShardState::load_episodes(ByteView key, RowEpisodes row) {
  RowEpisodes& stored = episodes.find_or_insert(key);
  stored.episodes = std::move(row.episodes);
  count_episodes(stored);
}

void ShardState::count_episodes(RowEpisodes& row) {
  const std::size_t byte_count = row.estimate_bytes();
  rows.resize_episodes(EpisodeMap::get_key(row), std::exchange(row.counted_bytes, byte_count),
                       byte_count);
}

void ShardState::collect_episodes(std::size_t slot_count) {
  episode_cursor = episodes.visit_slots(episode_cursor, slot_count, [&](RowEpisodes& row) {
    if (rows.is_table_dropped(EpisodeMap::get_key(row))) {
      episodes.erase(row);
    }
  });
}

void ShardState::set_stream_origins(const StreamOriginRecord& origins) {
  changes.set_origin(origins.changes);
  outcomes.records.set_origin(origins.outcomes);
}

void ShardState::renumber_streams(const StreamOriginRecord& origins) {
  const auto move_sequence = [&](std::uint64_t& sequence, bool is_outcomes) {
    const std::uint64_t old_origin = (is_outcomes ? outcomes.records : changes).get_origin();
    sequence = (is_outcomes ? origins.outcomes : origins.changes) +
               (std::max(sequence, old_origin) - old_origin);
  };
  for (auto& [name, cursor] : cursors) {
    move_sequence(cursor.next_sequence, cursor.is_outcomes);
  }
  for (auto& [name, start] : outcomes.procedure_starts) {
    move_sequence(start.first_sequence, true);
  }
  changes.move_origin(origins.changes);
  outcomes.records.move_origin(origins.outcomes);
}

void ShardState::apply_catalog_chunk(CatalogChunk chunk) {
  catalog.apply_chunk(std::move(chunk));
  rows.set_catalog(catalog.get_head());
}

}  // namespace firmdb::state
