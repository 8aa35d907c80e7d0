#include "site/history_tracker.h"

#include <algorithm>

namespace firmdb::site {
namespace {

/// A peer that has missed more restarts accepts this site only after an exchange of heartbeats.
constexpr std::ptrdiff_t kMaxAnnouncedRunCount = 4;

}  // namespace

constinit const state::SiteHistory HistoryTracker::kEmptyHistory;

std::vector<state::PeerPointRecord> HistoryTracker::begin_term() {
  std::vector<state::PeerPointRecord> records;
  for (const ShardId shard : peers_.list_shards()) {
    const state::HistoryPoint logged = history_->get_peer_point(shard);
    state::HistoryPoint& heard = peers_[shard].heard;
    // A follower may have accepted that run before it applied the point that contradicts it.
    if (logged.entry_count != 0 && heard.run != logged.run) {
      heard = logged;
    } else if (heard.entry_count > logged.entry_count) {
      records.push_back({shard, heard});
    }
  }
  return records;
}

state::HistoryPoint HistoryTracker::get_peer_point(ShardId shard) const {
  return std::ranges::max(history_->get_peer_point(shard), peers_[shard].heard, {},
                          &state::HistoryPoint::entry_count);
}

state::HistoryPoint HistoryTracker::make_echo(ShardId shard) const {
  const state::HistoryPoint logged = history_->get_peer_point(shard);
  return peers_[shard].heard.includes(logged) ? peers_[shard].heard : logged;
}

state::HistoryPoints HistoryTracker::list_ancestors(ShardId shard) const {
  const state::HistoryPoint& echo = peers_[shard].echo;
  if (echo.run == history_->end.run) {
    return {};
  }
  const std::vector<state::HistoryPoint>& run_ends = history_->run_ends;
  state::HistoryPoints ancestors(
      run_ends.end() - std::min(std::ssize(run_ends), kMaxAnnouncedRunCount), run_ends.end());
  if (history_->contains(echo)) {
    ancestors.push_back(echo);
  }
  return ancestors;
}

bool HistoryTracker::accept_point(ShardId shard, const state::HistoryPoint& point,
                                  const state::HistoryPoints& ancestors) {
  const state::HistoryPoint known = get_peer_point(shard);
  const bool is_same_history = point.run == known.run || known.entry_count == 0 ||
                               std::ranges::any_of(ancestors, [&](const auto& ancestor) {
                                 return ancestor.includes(known);
                               });
  if (is_same_history && point.entry_count > known.entry_count) {
    peers_[shard].heard = point;
    peers_[shard].has_new_point = true;
  }
  return is_same_history;
}

}  // namespace firmdb::site
