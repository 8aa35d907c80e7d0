#include "state/record_prefetch.h"

namespace firmdb::state {
namespace {

struct RecordPrefetcher {
  const ShardState& state;
  StateObserver& observer;
  PrefetchStage stage;

  void operator()(const ReadingRecord& record) const { state.rows.prefetch_row(record.key, stage); }
  void operator()(const EpisodeRecord& record) const { state.episodes.prefetch(record.key, stage); }
  void operator()(const VoteRecord& record) const { state.intents.prefetch_vote(record, stage); }
  void operator()(const ResolveRecord& record) const {
    state.intents.prefetch_attempt(record.attempt, stage);
  }
  void operator()(const BallotRecord& record) const {
    state.witnessed_attempts.prefetch(record.request.attempt, stage);
  }
  void operator()(const AttemptRecord& record) const {
    observer.prefetch_attempt(record.header.id, stage);
  }

  void operator()(const CommitRecord& record) const {
    observer.prefetch_attempt(record.attempt, stage);
    if (const HomeAttempt* attempt = state.home_attempts.prefetch(record.attempt, stage)) {
      state.firings.prefetch(attempt->record.header.transaction, PrefetchStage::kNode);
    }
  }

  void operator()(const FinishRecord& record) const {
    if (const Firing* firing = state.firings.prefetch(record.id, stage)) {
      prefetch_elements(firing->description);
    }
  }

  void operator()(const auto& /*record*/) const {}
};

}  // namespace

void prefetch_records(const ShardState& state, std::span<const Record> records,
                      StateObserver& observer) {
  for (const PrefetchStage stage : kPrefetchStages) {
    for (const Record& record : records) {
      visit_alternative(RecordPrefetcher{state, observer, stage}, record);
    }
  }
}

}  // namespace firmdb::state
