#include "recovery/settlement.h"

#include <absl/algorithm/container.h>

namespace firmdb::recovery {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr int kPollsPerProgressLine = 50;
/// A slot that lacks the vote of a lost shard ends at its control point.
constexpr int kMaxPollCount = (kMaxTimeout + std::chrono::seconds(10)) / kPollInterval;
constexpr std::size_t kMaxOutcomesPerStep = 256;

}  // namespace

Settlement::Settlement(Environment& environment, ShardCaller& caller,
                       std::vector<ShardId> lost_shards, Surveys surveys, RowSource& source)
    : environment_(environment),
      caller_(caller),
      lost_shards_(std::move(lost_shards)),
      surveys_(std::move(surveys)),
      source_(source) {
  for (const auto& [shard, survey] : surveys_) {
    survivors_.push_back(shard);
  }
}

bool Settlement::needs_command(const state::BlockHeader& header) const {
  const auto is_lost = [&](ShardId shard) { return absl::c_linear_search(lost_shards_, shard); };
  const int lost_home_count = is_lost(header.id.home) ? 1 : 0;
  return lost_home_count + std::ranges::count_if(header.witnesses, is_lost) >
         (header.witnesses.empty() ? 0 : 1);
}

bool Settlement::is_open(ShardId shard, const state::AttemptId& slot) const {
  return std::ranges::any_of(surveys_.at(shard).open_slots, [&](const state::OpenSlots& open) {
    return open.header.id == slot.block && (open.slots & state::to_mask(slot.slot)) != 0;
  });
}

// Invariant: an outcome that a survivor has logged stands, also one from an earlier command.
std::optional<Timestamp> Settlement::find_outcome(const state::AttemptId& slot) const {
  if (const auto found = ledgers_.get_slots().find(slot); found != ledgers_.get_slots().end()) {
    const SlotHistory& history = found->second;
    if (history.commit_timestamp ||
        !std::ranges::all_of(history.voters, [&](ShardId shard) { return is_open(shard, slot); })) {
      return history.commit_timestamp;
    }
  }
  return source_.find_commit(slot);
}

ShardSteps Settlement::decide_slots() {
  std::vector<ShardId> peers = lost_shards_;
  std::vector<std::pair<ShardId, state::BlockSlots>> decided;
  for (const auto& [shard, survey] : surveys_) {
    for (const auto& [header, slots, is_at_home] : survey.open_slots) {
      // A surviving home tells its participants itself.
      if (needs_command(header) && (is_at_home || !surveys_.contains(header.id.home))) {
        decided.push_back({shard, {header.id, slots}});
        if (!absl::c_linear_search(peers, header.id.home)) {
          peers.push_back(header.id.home);
        }
      }
    }
  }
  ledgers_ = caller_.read_ledgers(survivors_, peers);
  ShardSteps steps;
  for (const auto& [shard, open] : decided) {
    for (const state::Slot slot : state::SlotRange(open.slots)) {
      if (steps.empty() || steps.back().first != shard ||
          std::get<state::SettleStep>(steps.back().second).outcomes.size() == kMaxOutcomesPerStep) {
        steps.emplace_back(shard, state::SettleStep{});
      }
      std::get<state::SettleStep>(steps.back().second)
          .outcomes.push_back({open.block, state::to_mask(slot), find_outcome({open.block, slot})});
    }
  }
  return steps;
}

ShardSteps Settlement::separate_discards(ShardSteps steps) const {
  ShardSteps discards;
  for (auto& [shard, step] : steps) {
    if (!source_.has_unproven_commits() || surveys_.at(shard).version.active < kClusterVersion8) {
      continue;
    }
    state::DiscardStep discard;
    std::erase_if(std::get<state::SettleStep>(step).outcomes,
                  [&, home = shard](const state::ResolveRecord& outcome) {
                    const bool is_discarded =
                        outcome.block.home == home && !outcome.commit_timestamp;
                    if (is_discarded) {
                      discard.slots.push_back({outcome.block, outcome.slots});
                    }
                    return is_discarded;
                  });
    discards.emplace_back(shard, std::move(discard));
  }
  std::ranges::move(discards, std::back_inserter(steps));
  return steps;
}

absl::btree_map<state::BlockId, state::SlotMask> Settlement::list_open_slots() const {
  absl::btree_map<state::BlockId, state::SlotMask> slots;
  for (const auto& [shard, survey] : surveys_) {
    for (const state::OpenSlots& open : survey.open_slots) {
      slots[open.header.id] |= open.slots;
    }
  }
  return slots;
}

// Invariant: a slot that opens after the surveys has no vote or acceptance of a fenced shard.
void Settlement::settle_slots() {
  const auto awaited = list_open_slots();
  if (std::ranges::any_of(surveys_, [&](const auto& entry) {
        return std::ranges::any_of(entry.second.open_slots, [&](const state::OpenSlots& open) {
          return needs_command(open.header);
        });
      })) {
    caller_.run_steps(separate_discards(decide_slots()));
  }
  for (int poll_count = 0;; ++poll_count) {
    surveys_ = caller_.run_step(survivors_, state::SurveyStep{});
    int open_count = 0;
    for (const auto& [block, slots] : list_open_slots()) {
      open_count += awaited.contains(block) ? std::popcount(awaited.at(block) & slots) : 0;
    }
    if (open_count == 0) {
      break;
    }
    const std::string line = fmt::format("{} transactions are still undecided", open_count);
    if (poll_count == kMaxPollCount) {
      throw std::runtime_error(line + ": check the links between the other sites, and repeat this");
    }
    if (poll_count % kPollsPerProgressLine == 0) {
      environment_.print_progress(line + ".");
    }
    environment_.sleep_for(kPollInterval);
  }
}

LossReport Settlement::make_report(std::optional<Timestamp> recovered_at) {
  if (recovered_at) {
    // These depend only on the successors.
    for (auto& [shard, survey] : surveys_) {
      survey.open_slots.clear();
    }
  }
  for (const auto& [shard, step] : decide_slots()) {
    for (const auto& [block, slots, timestamp] : std::get<state::SettleStep>(step).outcomes) {
      if (block.home != shard) {
        ledgers_.add_entry(shard, {block, slots, timestamp.value_or(surveys_.at(shard).clock),
                                   timestamp ? state::LedgerEntryKind::kVoteOrCommit
                                             : state::LedgerEntryKind::kDiscard});
      }
    }
  }
  const RowSource::OutcomeFinder find = std::bind_front(&Settlement::find_outcome, this);
  source_.complete_votes(find);
  return make_loss_report(lost_shards_, ledgers_, source_, find,
                          recovered_at.value_or(Timestamp{UINT64_MAX}));
}

}  // namespace firmdb::recovery
