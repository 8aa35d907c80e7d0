// Sends the steps of one recovery to shards. Methods block, and throw std::runtime_error.
#pragma once

#include <span>

#include "firmdb/client_types.h"
#include "recovery/commit_index.h"
#include "state/recovery_steps.h"

namespace firmdb::recovery {

/// The command's I/O, which the simulator replaces.
class Environment {
 public:
  /// A shard, and an encoded state::RecoveryRequest.
  using Call = std::pair<ShardId, Bytes>;

  virtual ~Environment() = default;

  /// Makes the calls of Client::run_recovery_step() in parallel.
  virtual std::vector<Result<Bytes>> run_calls(std::vector<Call> calls) = 0;
  /// Client::fetch_catalog() of a client whose home is `site`.
  virtual Result<CatalogSnapshot> fetch_catalog(SiteId site) = 0;
  virtual void sleep_for(Duration duration) = 0;
  virtual void print_progress(std::string_view line) = 0;
};

using Step = decltype(state::RecoveryRequest::step);
using ShardSteps = std::vector<std::pair<ShardId, Step>>;
using Surveys = absl::btree_map<ShardId, state::ShardSurvey>;

class ShardCaller {
 public:
  /// `environment` must outlive the caller.
  ShardCaller(Environment& environment, std::vector<ShardId> lost_shards)
      : environment_(environment), request_{std::move(lost_shards)} {}

  /// Sets those fields of the later requests.
  void set_fence(state::Generation generation, std::uint64_t digest) {
    request_.generation = generation;
    request_.digest = digest;
  }

  Surveys run_steps(const ShardSteps& steps);
  Surveys run_step(std::span<const ShardId> shards, const Step& step);
  /// `step` is a DetailStep or a ClaimStep. The result is in the order of `shards`.
  std::vector<state::ShardDetails> fetch_details(std::span<const ShardId> shards, const Step& step);
  /// Returns what the ledgers of `owners` have of `peers` and of themselves.
  CommitIndex read_ledgers(std::span<const ShardId> owners, std::span<const ShardId> peers);

 private:
  template <typename Reply>
  std::vector<Reply> call_shards(const ShardSteps& steps);

  Environment& environment_;
  state::RecoveryRequest request_;
};

}  // namespace firmdb::recovery
