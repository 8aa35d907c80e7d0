#include "recovery/shard_caller.h"

#include <absl/algorithm/container.h>

namespace firmdb::recovery {
namespace {

ShardSteps repeat_step(std::span<const ShardId> shards, const Step& step) {
  ShardSteps steps;
  for (const ShardId shard : shards) {
    steps.emplace_back(shard, step);
  }
  return steps;
}

}  // namespace

template <typename Reply>
std::vector<Reply> ShardCaller::call_shards(const ShardSteps& steps) {
  std::vector<Environment::Call> calls;
  for (const auto& [shard, step] : steps) {
    request_.step = step;
    calls.emplace_back(shard, encode_bytes(request_));
  }
  std::vector<Reply> replies;
  for (const Result<Bytes>& result : environment_.run_calls(std::move(calls))) {
    const ShardId shard = steps[replies.size()].first;
    if (const auto* error = std::get_if<Error>(&result)) {
      if (error->reason == Reason::kInvalidRequest || error->reason == Reason::kPermissionDenied) {
        throw std::runtime_error(fmt::format("site {} refuses: {}", shard, error->message));
      }
      throw std::runtime_error(fmt::format(
          "site {} has no leader that answers ({}): {}", shard, error->message,
          absl::c_linear_search(request_.lost_shards, shard)
              ? "start all its nodes on empty directories"
              : "every other site must take part, so repair it, or name it as lost too"));
    }
    std::optional<Reply> reply = decode_bytes<Reply>(std::get<Bytes>(result));
    if (!reply) {
      throw std::runtime_error(fmt::format("the reply of site {} is malformed", shard));
    }
    replies.push_back(std::move(*reply));
  }
  return replies;
}

Surveys ShardCaller::run_steps(const ShardSteps& steps) {
  std::vector<state::ShardSurvey> replies = call_shards<state::ShardSurvey>(steps);
  Surveys surveys;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    surveys[steps[index].first] = std::move(replies[index]);
  }
  return surveys;
}

Surveys ShardCaller::run_step(std::span<const ShardId> shards, const Step& step) {
  return run_steps(repeat_step(shards, step));
}

std::vector<state::ShardDetails> ShardCaller::fetch_details(std::span<const ShardId> shards,
                                                            const Step& step) {
  return call_shards<state::ShardDetails>(repeat_step(shards, step));
}

CommitIndex ShardCaller::read_ledgers(std::span<const ShardId> owners,
                                      std::span<const ShardId> peers) {
  ShardSteps steps;
  for (const ShardId owner : owners) {
    for (const ShardId peer : peers) {
      steps.emplace_back(owner, state::LedgerStep{peer});
    }
    if (!absl::c_linear_search(peers, owner)) {
      steps.emplace_back(owner, state::LedgerStep{owner});
    }
  }
  CommitIndex index;
  while (!steps.empty()) {
    const std::vector<state::LedgerPage> pages = call_shards<state::LedgerPage>(steps);
    auto page = pages.begin();
    for (const auto& [owner, step] : std::exchange(steps, {})) {
      const ShardId peer = std::get<state::LedgerStep>(step).peer;
      index.add_page(owner, peer, *page);
      if (const std::optional<std::uint64_t> next_index = page++->next_index) {
        steps.emplace_back(owner, state::LedgerStep{peer, *next_index});
      }
    }
  }
  return index;
}

}  // namespace firmdb::recovery
