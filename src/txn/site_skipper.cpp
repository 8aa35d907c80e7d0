#include "txn/site_skipper.h"

#include <fmt/format.h>

#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;

/// A round waits for this fraction of its time, which leaves the rest for a commit or for children:
/// journal/lost-sites.md.
constexpr int kWaitTimeDivisor = 4;
/// Added to the expected time of an answer.
constexpr Duration kAnswerMargin = 2ms;
/// The handshake with a site that is no contact, and the request.
constexpr int kFirstContactRoundTrips = 5;
/// A long wait notices within this time that a site has become unreachable.
constexpr Duration kMaxCheckInterval = 20ms;

}  // namespace

void SiteSkipper::record_requests(Transaction& transaction) {
  const Instant now = context_.node.now;
  const sched::LoadPolicy& policy = context_.node.policy;
  const bool is_batched = transaction.stage == Stage::kDeciding &&
                          !policy.is_top(transaction.attempt.header.criticality);
  transaction.attempt.run->round = {now.monotonic, transaction.control_point - now.wall,
                                    is_batched ? policy.batch_interval : Duration()};
}

void SiteSkipper::record_wait(Transaction& transaction, ShardId shard) {
  if (has_optional_reads(transaction) &&
      std::ranges::count(transaction.attempt.run->round.waiting_shards, shard) == 0) {
    transaction.attempt.run->round.waiting_shards.push_back(shard);
  }
}

void SiteSkipper::schedule_check(Transaction& transaction, MonotonicTime time) {
  Run& run = *transaction.attempt.run;
  run.round.check_at = time;
  timers_.add_timer(time, run.reader->block.sequence);
}

state::ShardList SiteSkipper::list_awaited_shards(const Transaction& transaction) const {
  const Run& run = *transaction.attempt.run;
  state::ShardList shards;
  if (transaction.stage == Stage::kReading) {
    shards = run.reads.list_pending_shards();
    if (run.timestamp_locks) {
      std::ranges::copy(run.timestamp_locks->pending_shards, std::back_inserter(shards));
    }
  } else if (transaction.stage == Stage::kValidating) {
    for (const ValidatingShard& shard : run.validating_shards) {
      if (shard.is_reply_pending) {
        shards.push_back(shard.shard);
      }
    }
  } else if (transaction.stage == Stage::kDeciding && coordinator_.can_abort(transaction)) {
    shards = decider_.list_missing_voters(transaction.attempt.header.id);
  }
  state::ShardList optional_sites = run.reads.list_optional_sites();
  std::ranges::sort(optional_sites);
  const auto is_required = [&](ShardId shard) {
    return get_site(shard) == context_.get_site() ||
           !std::ranges::binary_search(optional_sites, shard);
  };
  shards.erase(std::ranges::remove_if(shards, is_required).begin(), shards.end());
  return shards;
}

MonotonicTime SiteSkipper::find_timeout(const RequestRound& round, ShardId shard) {
  site::SiteRouter& router = context_.router;
  const MonotonicTime now = context_.node.now.monotonic;
  // This also keeps the heartbeats going, by which a skipped site becomes reachable again.
  const bool has_responded = router.prepare_contact(shard);
  if (!router.is_reachable(shard)) {
    return now;
  }
  if (std::ranges::count(round.waiting_shards, shard) > 0) {
    return MonotonicTime::max();
  }
  // The time that other transactions have waited for a silent site counts too.
  MonotonicTime& first_request_at = first_request_times_[shard];
  if (first_request_at <= now - router.get_silence(shard)) {
    first_request_at = now;
  }
  const Duration round_trip = router.get_round_trip(shard);
  const Duration answer_time =
      (has_responded ? 3 * round_trip / 2 : kFirstContactRoundTrips * round_trip) +
      router.get_replica_round_trip(shard) + (2 * context_.log.get_latency()) + kAnswerMargin;
  return std::min(round.started_at, first_request_at) +
         std::max(round.send_delay + answer_time, round.time_left / kWaitTimeDivisor);
}

bool SiteSkipper::check_shards(Transaction& transaction) {
  const MonotonicTime now = context_.node.now.monotonic;
  Run& run = *transaction.attempt.run;
  std::vector<SiteId>& skipped_sites = transaction.skipped_sites;
  MonotonicTime check_at = MonotonicTime::max();
  std::optional<ShardId> used_shard;
  for (const ShardId shard : list_awaited_shards(transaction)) {
    // One silent shard makes the transaction skip its whole site.
    if (std::ranges::binary_search(skipped_sites, get_site(shard))) {
      continue;
    }
    if (const MonotonicTime timeout = find_timeout(run.round, shard); timeout > now) {
      check_at = std::min({check_at, timeout, now + kMaxCheckInterval});
      continue;
    }
    // Invariant: no effect of the attempt depends on a row of a site that it skips.
    const bool is_unused = transaction.stage == Stage::kReading && !run.paged_scans &&
                           run.reads.try_cancel_site(get_site(shard));
    // An interactive transaction cannot run again.
    if (is_unused || !transaction.is_interactive()) {
      skipped_sites.insert(std::ranges::lower_bound(skipped_sites, get_site(shard)),
                           get_site(shard));
      used_shard = is_unused ? used_shard : shard;
      context_.node.metrics.increment(site::Counter::kSkippedSites);
    }
  }
  if (used_shard) {
    coordinator_.restart_transaction(
        transaction,
        {Reason::kSiteUnreachable, fmt::format("site {} did not answer", *used_shard)});
    return false;
  }
  if (transaction.stage == Stage::kReading && !transaction.awaits_rows_or_locks()) {
    coordinator_.get_admission().enqueue_transaction(transaction);
    return false;
  }
  if (check_at != MonotonicTime::max()) {
    schedule_check(transaction, check_at);
  }
  return true;
}

MonotonicTime SiteSkipper::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  timers_.run_due_timers(now, [&](std::uint64_t reader) {
    const auto found = readers_.find(reader);
    if (found == readers_.end()) {
      return;
    }
    Transaction& transaction = *found->second;
    if (MonotonicTime& check_at = transaction.attempt.run->round.check_at; check_at <= now) {
      check_at = MonotonicTime::max();
      check_shards(transaction);
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::txn
