#include "shard/recovery_service.h"

#include <boost/hana/functional/overload.hpp>

#include "base/timestamp.h"
#include "shard/state_restore.h"
#include "shard/stream_access.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxListedHandoffCount = 512;

/// Above every origin of draw_origins() and of the earlier generations, and below 2^63. A device
/// ignores a command whose sequence number does not rise.
state::StreamOriginRecord draw_successor_origins(ShardId shard, state::Generation generation,
                                                 WallTime time) {
  constexpr state::Generation kMaxGeneration = (1U << 11U) - 1;
  constexpr std::uint64_t kRandomMask = (std::uint64_t{1} << 49U) - 1;
  const std::uint64_t base =
      (std::uint64_t{3} << 61U) + (std::uint64_t{std::min(generation, kMaxGeneration)} << 50U);
  const state::StreamOriginRecord random = draw_origins(shard, time);
  return {base + (random.changes & kRandomMask), base + (random.outcomes & kRandomMask)};
}

template <typename... Steps>
bool is_any_step(const state::RecoveryRequest& request) {
  return (std::holds_alternative<Steps>(request.step) || ...);
}

}  // namespace

bool RecoveryService::is_empty() const {
  return parts_.catalog.get_appended_version() == 0 &&
         parts_.context.state.rows.get_map().size() == 0;
}

std::optional<std::string> RecoveryService::find_refusal(
    const state::RecoveryRequest& request) const {
  const site::LeaderContext& context = parts_.context;
  const state::RecoveryState& recovery = context.state.recovery;
  const auto is_own = [&](const state::ShardFence& fence) {
    return fence.shard == context.get_shard();
  };
  if (!std::ranges::all_of(request.lost_shards,
                           [&](ShardId shard) { return context.node.topology.contains(shard); })) {
    return "its cluster file lacks a shard that is to be recovered";
  }
  if (const auto* record = std::get_if<state::ShardFenceRecord>(&request.step)) {
    if (std::ranges::any_of(record->fences, is_own)) {
      return "a shard cannot fence itself";
    }
  } else if (const auto* adoption = std::get_if<state::AdoptionRecord>(&request.step)) {
    if (recovery.disk_incarnation == 0 &&
        (!is_empty() || std::ranges::none_of(adoption->fences, is_own))) {
      return "only a lost shard on empty directories can be recovered";
    }
  } else if (is_any_step<state::ClaimStep>(request)) {
    if (recovery.disk_incarnation != 0 || !is_empty()) {
      return "another command has recovered it meanwhile, or is loading it";
    }
  } else if (!is_any_step<state::SurveyStep, state::LedgerStep, state::DetailStep>(request)) {
    const auto is_current = [&](ShardId shard) {
      const state::ShardFence fence = recovery.get_fence(shard);
      return fence.generation == request.generation && fence.digest == request.digest;
    };
    if (request.generation == 0 || request.lost_shards.empty() ||
        !std::ranges::all_of(request.lost_shards, is_current)) {
      return "another recovery has superseded this one, or the shard's files were erased";
    }
  }
  return std::nullopt;
}

void RecoveryService::handle_step(PeerId peer, protocol::RequestId id,
                                  const state::RecoveryRequest& request) {
  site::LeaderContext& context = parts_.context;
  if (context.term < context.state.recovery.get_fence(context.get_shard()).min_term) {
    return;  // The client repeats the request in the raised term.
  }
  if (is_any_step<state::RestoreStep, state::AdmissionRecord>(request) &&
      !parts_.programs.get_catalogs().has_reached(context.state.catalog.get_version())) {
    return;  // A new leader is compiling the catalog.
  }
  run_step(request);
  const auto* const ledger_step = std::get_if<state::LedgerStep>(&request.step);
  // Invariant: the reply follows the records of all messages that a fenced shard has sent here.
  context.log.run_after(context.log.request_confirming_entry(),
                        [this, peer, id, lost_shards = request.lost_shards,
                         page = ledger_step != nullptr ? std::optional(*ledger_step) : std::nullopt,
                         needs_details = is_any_step<state::DetailStep, state::ClaimStep>(request),
                         is_fence = std::holds_alternative<state::ShardFenceRecord>(request.step)] {
                          if (is_fence) {
                            parts_.catalog.discard_partial_copy();
                            for (const ShardId shard : lost_shards) {
                              parts_.arming.forget_shard(shard);
                            }
                          }
                          protocol::RecoveryReply reply{id};
                          if (page) {
                            reply.reply = encode_bytes(parts_.context.state.ledger.read_page(
                                page->peer, page->first_index));
                          } else {
                            reply.reply = needs_details ? encode_bytes(make_details(lost_shards))
                                                        : encode_bytes(make_survey(lost_shards));
                          }
                          parts_.link.send_reply(peer, reply, 0);
                        });
}

void RecoveryService::run_step(const state::RecoveryRequest& request) {
  site::LeaderContext& context = parts_.context;
  std::visit(
      boost::hana::overload(
          [](const state::SurveyStep&) {}, [](const state::LedgerStep&) {},
          [&](const state::ShardFenceRecord& record) { context.log.append_record(record); },
          [](const state::DetailStep&) {}, [&](const state::ClaimStep& step) { claim_shard(step); },
          [&](const state::AdoptionRecord& record) { adopt_shard(record); },
          [&](const state::DiscardStep& step) {
            for (const state::BlockSlots& slots : step.slots) {
              discard_slots(slots, request.lost_shards);
            }
          },
          [&](const state::SettleStep& step) {
            for (const state::ResolveRecord& outcome : step.outcomes) {
              settle_slots(outcome);
            }
          },
          [&](const state::CatchUpStep& step) {
            catch_up_ = step;
            parts_.arming.handle_announcement(step.donor, step.arming_sequence);
            if (step.has_donor_catalog) {
              parts_.catalog.handle_announcement(step.donor, step.catalog_version);
            }
          },
          [&](const state::CatalogChunk& chunk) {
            if (context.state.recovery.is_loading) {
              parts_.catalog.handle_chunk(context.get_shard(), chunk);
            }
          },
          [&](const state::LoadRecord& record) { context.log.append_record(record); },
          [&](const state::RestoreStep& step) { restore_state(step); },
          [&](const state::AdmissionRecord&) { admit_shard(); }),
      request.step);
}

void RecoveryService::claim_shard(const state::ClaimStep& step) {
  if (step.version.active >= kClusterVersion8) {
    parts_.context.log.append_record(step.version);
    parts_.context.log.append_record(step.claim);
  }
}

void RecoveryService::adopt_shard(const state::AdoptionRecord& record) {
  site::LeaderContext& context = parts_.context;
  if (context.state.recovery.disk_incarnation != 0) {
    return;
  }
  const auto fence =
      std::ranges::find(record.fences, context.get_shard(), &state::ShardFence::shard);
  is_adopting_ = true;
  const site::LogWriter::AtomicGroup group(context.log);
  context.log.append_record(record);
  context.log.append_record(state::StreamRenumberRecord{
      draw_successor_origins(context.get_shard(), fence->generation, context.node.now.wall)});
}

void RecoveryService::restore_state(const state::RestoreStep& step) {
  site::LeaderContext& context = parts_.context;
  if (context.state.recovery.is_loading) {
    load_recovered_rows(context, *parts_.programs.get_catalogs().get_latest(), step.rows);
    parts_.arming.handle_page(context.get_shard(), {.checked_changes = step.arming_changes});
    if (step.steady_time != WallTime()) {
      context.log.append_record(state::RestoreRecord{step.steady_time + kMaxTimeout});
    }
  }
}

void RecoveryService::admit_shard() {
  site::LeaderContext& context = parts_.context;
  if (!context.state.recovery.is_loading) {
    return;
  }
  const program::Catalog& catalog = *parts_.programs.get_catalogs().get_latest();
  // No source proves that the predecessor has not fired them in this period.
  if (get_shard_index(context.get_shard()) == 0) {
    skip_timer_periods(context, catalog, context.node.now.wall, true);
  }
  discard_histories(context, catalog);
  // get_outcome must not report that a lost transaction had no effect. If the predecessor's clock
  // was ever ahead, its steady time leads this shard's, as the timestamps do.
  context.log.append_record(state::RestoreRecord{
      std::max(context.node.get_steady_time(), to_time(context.state.recovery.recovered_at)) +
      kMaxTimeout});
  context.log.append_record(state::AdmissionRecord{});
}

bool RecoveryService::has_lost_witnesses(const state::HomeBlock* block) const {
  return block != nullptr &&
         std::ranges::count_if(block->block.header.witnesses, [&](ShardId shard) {
           return parts_.context.router.is_successor_unheard(shard);
         }) == 2;
}

// Invariant (P3): a transaction whose writes a source may have starts no other attempt.
void RecoveryService::discard_slots(const state::BlockSlots& slots,
                                    std::span<const ShardId> lost_shards) {
  site::LeaderContext& context = parts_.context;
  const state::HomeBlock* const block = context.state.home_blocks.find(slots.block);
  if (!has_lost_witnesses(block)) {
    return;
  }
  state::SlotMask doubted_slots = 0;
  for (const auto& [shard, written_slots] : block->block.participants) {
    doubted_slots |= std::ranges::count(lost_shards, shard) > 0 ? written_slots & slots.slots : 0;
  }
  doubted_slots = state::select_slots(
      doubted_slots, [&](state::Slot slot) { return !block->ballots.get_value(slot).is_chosen; });
  const site::LogWriter::AtomicGroup group(context.log);
  for (const state::Slot slot : state::SlotRange(doubted_slots)) {
    if (txn::Transaction* const owner = parts_.decider.find_owner({slots.block, slot})) {
      owner->control_point = WallTime();
      if (owner->client) {
        owner->client->error = {Reason::kSiteUnreachable,
                                "its witnesses were lost, and the recovery has aborted it; the "
                                "recovered sites may have its writes"};
      }
    }
    if (const TransactionId id = block->decode_slot(slot).transaction; id.is_from_client()) {
      context.log.append_record(state::OwnerRecord{id, {}});
    }
  }
  if (doubted_slots != 0) {
    context.log.append_record(state::HomeDiscardRecord{{slots.block, doubted_slots}});
  }
  settle_slots({slots.block, slots.slots});
}

void RecoveryService::settle_slots(const state::ResolveRecord& outcome) {
  site::LeaderContext& context = parts_.context;
  const WallTime now = context.node.now.wall;
  if (outcome.block.home != context.get_shard()) {
    if (!is_orphaned(context.state, outcome.block)) {
      return;
    }
    const site::LogWriter::AtomicGroup group(context.log);
    if (!outcome.commit_timestamp) {
      context.log.append_record(state::DiscardRecord{{outcome.block, outcome.slots}});
    }
    parts_.voter.handle_resolve({outcome, now});
    return;
  }
  const state::HomeBlock* const block = context.state.home_blocks.find(outcome.block);
  if (!has_lost_witnesses(block)) {
    return;
  }
  // The command takes the place of the lost first witness, which reports a chosen value.
  state::Acceptance value{state::kRecoveryBallot};
  if (outcome.commit_timestamp) {
    value.commit = {*outcome.commit_timestamp, now};
  }
  parts_.decider.handle_report(block->block.header.witnesses.front(),
                               {outcome.block,
                                outcome.slots,
                                now,
                                kMaxCriticality,
                                state::BallotStep::kLearn,
                                {state::kRecoveryBallot, value, true}});
}

void RecoveryService::adopt_generation(const state::ShardFence& fence) {
  site::LogWriter& log = parts_.context.log;
  if (log.is_passed(adopted_generation_)) {
    log.append_record(state::ShardFenceRecord{{fence}});
    adopted_generation_ = {.entry_count = log.get_appended_entry_count()};
  }
}

state::ShardDetails RecoveryService::make_details(std::span<const ShardId> lost_shards) const {
  state::ShardState& state = parts_.context.state;
  state::ShardDetails details{state.recovery_claim};
  std::size_t cursor = 0;
  do {
    // A packed child has its parent's home.
    cursor = state.firings.visit_unpacked(cursor, [&](const state::Firing& firing) {
      const ShardId home = get_home_shard(firing.id);
      if (home != state.shard && std::ranges::count(lost_shards, home) > 0 &&
          !firing.lineage.is_shadow() && ++details.handoff_count <= kMaxListedHandoffCount) {
        details.handoffs.push_back({firing.id, firing.decode_info().procedure});
      }
    });
  } while (cursor != 0);
  return details;
}

state::ShardSurvey RecoveryService::make_survey(std::span<const ShardId> lost_shards) const {
  site::LeaderContext& context = parts_.context;
  state::ShardState& state = context.state;
  state::ShardSurvey survey{
      .disk_incarnation = state.get_disk_incarnation(),
      .incarnations = state.incarnations,
      .version = state.version,
      .recovery = state.recovery,
      .site_count = context.node.get_site_count(),
      .clock = std::max(context.log.get_clock(), state.clock.ceiling),
      .catalog = state.catalog.get_head(),
      .arming_sequence = state.arming.get_last_sequence(),
      .is_caught_up = catch_up_ &&
                      parts_.arming.has_received(catch_up_->donor, catch_up_->arming_sequence) &&
                      parts_.programs.get_catalogs().has_reached(catch_up_->catalog_version),
      .is_empty = is_empty(),
      .open_slots = list_dependent_slots(state, lost_shards)};
  survey.catalog.change_ids.resize(std::min<std::size_t>(survey.catalog.change_ids.size(), 1));
  for (const ShardId shard : lost_shards) {
    survey.heard_terms.push_back(state.history.get_peer_point(shard).term);
    if (context.router.is_leader_heard(shard)) {
      survey.heard_shards.push_back(shard);
    }
  }
  return survey;
}

}  // namespace firmdb::shard
