#include "shard/recovery_service.h"

#include <boost/hana/functional/overload.hpp>

namespace firmdb::shard {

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
  } else if (!std::holds_alternative<state::SurveyStep>(request.step) &&
             !std::holds_alternative<state::LedgerStep>(request.step)) {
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
  run_step(request);
  const auto* const ledger_step = std::get_if<state::LedgerStep>(&request.step);
  // Invariant: the reply follows the records of all messages that a fenced shard has sent here.
  context.log.run_after(
      context.log.request_confirming_entry(),
      [this, peer, id, lost_shards = request.lost_shards,
       page = ledger_step != nullptr ? std::optional(*ledger_step) : std::nullopt,
       is_fence = std::holds_alternative<state::ShardFenceRecord>(request.step)] {
        if (is_fence) {
          parts_.catalog.discard_partial_copy();
          for (const ShardId shard : lost_shards) {
            parts_.arming.forget_shard(shard);
          }
        }
        const state::CommitLedger& ledger = parts_.context.state.ledger;
        parts_.link.send_reply(
            peer,
            protocol::RecoveryReply{
                id, page ? encode_bytes(ledger.read_page(page->peer, page->first_index))
                         : encode_bytes(make_survey(lost_shards))},
            0);
      });
}

void RecoveryService::run_step(const state::RecoveryRequest& request) {
  site::LeaderContext& context = parts_.context;
  std::visit(boost::hana::overload(
                 [](const state::SurveyStep&) {}, [](const state::LedgerStep&) {},
                 [&](const state::ShardFenceRecord& record) { context.log.append_record(record); },
                 [&](const state::AdoptionRecord& record) {
                   if (context.state.recovery.disk_incarnation == 0) {
                     is_adopting_ = true;
                     context.log.append_record(record);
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
                 [&](const state::AdmissionRecord& record) {
                   if (context.state.recovery.is_loading) {
                     // get_outcome must not report that a lost transaction had no effect.
                     context.log.append_record(
                         state::RestoreRecord{context.node.get_steady_time() + kMaxTimeout});
                     context.log.append_record(record);
                   }
                 }),
             request.step);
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
  if (block == nullptr || std::ranges::count_if(block->block.header.witnesses, [&](ShardId shard) {
                            return context.router.is_successor_unheard(shard);
                          }) != 2) {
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
