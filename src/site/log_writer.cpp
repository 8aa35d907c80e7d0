#include "site/log_writer.h"

#include "base/assert.h"
#include "base/timestamp.h"
#include "state/entry_compression.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

/// How far the logged ceiling leads the clock: reads continue this long without a log write, and a
/// new leader's timestamps start up to this far ahead of site time.
constexpr Duration kCeilingLead = 100ms;
/// The same lead while timestamps are ahead of site time and advance by one at a time.
constexpr std::uint64_t kLogicalCeilingLead = 100'000;
/// The timestamp offset is a multiple of this, so sites whose clocks agree derive the same one from
/// each other's timestamps. It exceeds by far the lead that a failover or a client can cause.
constexpr Duration kTimestampOffsetUnit = 500ms;
constexpr std::size_t kMaxRetainedSnapshots = 4096;
constexpr std::size_t kMaxSpareBuffers = 4;
/// The time from the election to serving is one log write, but can include a catch-up. More than
/// this counts only if the disk has been as slow.
constexpr Duration kMaxInitialLatency = 3ms;
constexpr Duration kLatencyWindow = 100ms;
/// A log write of a busy leader on a machine without stalls, whose idle log can be much faster.
constexpr Duration kMinBusyLatency = 2500us;
constexpr Duration kMaxEntryInterval = 2200us;
/// The part of a log write's latency that is not the followers' sync: wake-ups and loop pacing.
constexpr Duration kWriteOverhead = 600us;
/// The first entries of a term settle transactions that the failover has already delayed.
constexpr std::uint64_t kUnspacedEntryCount = 128;
constexpr Duration kMaxConfirmingLatency = 8ms;

Timestamp add_ticks(Timestamp timestamp, std::uint64_t tick_count) {
  return Timestamp{static_cast<std::uint64_t>(timestamp) + tick_count};
}

// An entry that arrives during a follower's sync would wait for the next sync anyway.
Duration estimate_sync_time(const NodeContext& node, Duration latency) {
  return std::min(latency - node.replica_round_trip - kWriteOverhead, kMaxEntryInterval);
}

}  // namespace

LogWriter::LogWriter(NodeContext& node, replication::ReplicatedLog& log,
                     const state::ClockRecord& logged_clock)
    : node_(node),
      log_(log),
      logged_clock_(logged_clock),
      sealed_clock_(logged_clock),
      clock_(logged_clock.ceiling),
      latency_(std::min(node.now.monotonic - node.elected_at,
                        std::max(log.get_write_time(), kMaxInitialLatency))) {
  retained_snapshots_[logged_clock.oldest_readable] = node.now.monotonic + kVersionRetention;
  sealed_clock_.step_offset = node.steps.get_offset();
  sealed_clock_.forward_offset =
      std::max(sealed_clock_.forward_offset, node.steps.get_forward_offset());
  update_timestamp_offset();
}

Timestamp LogWriter::get_physical_timestamp(Duration lead) const {
  return to_timestamp(node_.now.wall + timestamp_offset_ + lead);
}

WallTime LogWriter::to_site_time(Timestamp timestamp) const {
  return to_time(timestamp) - timestamp_offset_;
}

// Timestamps that are far ahead of site time would advance by one at a time for as long, and a
// snapshot would then miss other sites' writes since their last heartbeats.
void LogWriter::update_timestamp_offset() {
  if (clock_ > get_physical_timestamp(3 * kTimestampOffsetUnit / 4)) [[unlikely]] {
    const Duration lead = to_site_time(clock_) - node_.now.wall;
    timestamp_offset_ += std::max(lead + (kTimestampOffsetUnit / 4), Duration()) /
                         kTimestampOffsetUnit * kTimestampOffsetUnit;
  }
  if (timestamp_offset_ > Duration()) [[unlikely]] {
    // The heartbeats of an idle site then carry the offset too.
    observe_timestamp(get_physical_timestamp());
  }
}

void LogWriter::handle_clock_step(Duration step) {
  observe_timestamp(get_physical_timestamp(-step));
  timestamp_offset_ = {};
  update_timestamp_offset();
  sealed_clock_.step_offset = node_.steps.get_offset();
  sealed_clock_.forward_offset =
      std::max(sealed_clock_.forward_offset, node_.steps.get_forward_offset());
  request_entry();
}

WallTime LogWriter::get_eviction_time() const {
  if (sealed_clock_.eviction_time == WallTime()) {
    return node_.now.wall;
  }
  // A new leader cannot distinguish a downtime from a step, so it counts from its election.
  const Duration elapsed = node_.now.monotonic - std::max(last_sealed_at_, node_.elected_at);
  return std::min(node_.now.wall, sealed_clock_.eviction_time + (2 * elapsed));
}

MonotonicTime LogWriter::poll() {
  update_timestamp_offset();
  if (!is_entry_needed_ && (!has_unsealed_samples() || samples_due_at_ > node_.now.monotonic)) {
    return has_unsealed_samples() ? samples_due_at_ : MonotonicTime::max();
  }
  if (!is_expedited_ && applied_count_ >= kUnspacedEntryCount) {
    // Each entry costs several wake-ups on every replica, so a busy site spaces them.
    const Duration sync_time =
        unapplied_entries_.empty() ? Duration() : estimate_sync_time(node_, latency_);
    // Stalls and a backlog lengthen `sync_time`, but not the sync that the top class waits for.
    const MonotonicTime due =
        last_sealed_at_ + (has_top_class_record_
                               ? std::min(sync_time, get_disk_time())
                               : std::max(sync_time, node_.policy.entry_interval));
    if (due > node_.now.monotonic) {
      return due;
    }
  }
  seal_entry();
  return MonotonicTime::max();
}

void LogWriter::start_run(const state::RunRecord& record) {
  const ByteWriter appended = std::exchange(entry_, {});
  encode_alternative<state::Record>(entry_, record);
  entry_.write_raw(appended.get_view());
  is_entry_needed_ = true;
}

void LogWriter::set_peer_point(const state::PeerPointRecord& record) {
  const auto found =
      std::ranges::lower_bound(peer_points_, record.shard, {}, &state::PeerPointRecord::shard);
  if (found != peer_points_.end() && found->shard == record.shard) {
    *found = record;
  } else {
    peer_points_.insert(found, record);
  }
}

void LogWriter::seal_entry() {
  is_entry_needed_ = is_expedited_ = has_top_class_record_ = false;
  sealed_clock_.eviction_time = std::max(sealed_clock_.eviction_time, get_eviction_time());
  last_sealed_at_ = node_.now.monotonic;
  sealed_clock_.horizon = std::max(sealed_clock_.horizon, node_.get_steady_time() - kHorizonLag);
  sealed_clock_.ceiling = std::max({sealed_clock_.ceiling, add_ticks(clock_, kLogicalCeilingLead),
                                    get_physical_timestamp(kCeilingLead)});
  advance_oldest_readable();
  record_clock_bases();
  for (const state::PeerPointRecord& record : peer_points_) {
    encode_alternative<state::Record>(entry_, record);
  }
  peer_points_.clear();
  encode_alternative<state::Record>(entry_, sealed_clock_);
  const ByteView samples = samples_.get_view();
  if (!samples.empty()) {
    ByteWriter records = std::exchange(entry_, take_buffer());
    encode_alternative<state::Record>(
        entry_, state::ReadingBatchRecord{samples_.get_sample_count(), samples});
    entry_.write_raw(records.get_view());
    recycle_buffer(std::move(records));
  }
  FIRMDB_ASSERT(entry_.size() <= replication::kMaxEntryBytes);
  log_.propose_entry(state::compress_entry(entry_.get_view(), compressed_entry_));
  unapplied_bytes_ += entry_.size();
  node_.metrics.increment(Counter::kLogBytes, entry_.size());
  unapplied_sample_bytes_ += samples.size();
  unapplied_entries_.push_back({node_.now.monotonic, std::exchange(entry_, take_buffer()),
                                samples_.get_last_timestamp(), samples.size()});
  samples_.clear();
}

ByteWriter LogWriter::take_buffer() {
  ByteWriter buffer;
  if (!spare_buffers_.empty()) {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  return buffer;
}

void LogWriter::recycle_buffer(ByteWriter buffer) {
  if (spare_buffers_.size() < kMaxSpareBuffers) {
    buffer.clear();
    spare_buffers_.push_back(std::move(buffer));
  }
}

std::uint64_t LogWriter::protect_samples(Timestamp timestamp) {
  const auto entry = std::ranges::find_if(unapplied_entries_, [&](const UnappliedEntry& unapplied) {
    return unapplied.last_timestamp >= timestamp;
  });
  if (entry != unapplied_entries_.end()) {
    return applied_count_ + (entry - unapplied_entries_.begin()) + 1;
  }
  request_entry();
  return get_appended_entry_count();
}

void LogWriter::record_clock_bases() {
  constexpr Duration kMaxDrift = std::chrono::milliseconds(10);
  const auto record_base = [&](const std::string& boot_id, Duration lag) {
    const Duration base =
        get_step_free_time().time_since_epoch() - node_.now.monotonic.time_since_epoch() + lag;
    const auto [logged, is_new] = clock_bases_.try_emplace(boot_id, base);
    if (is_new || std::chrono::abs(base - logged->second) > kMaxDrift) {
      logged->second = base;
      encode_alternative<state::Record>(entry_, state::BootRecord{boot_id, base});
    }
  };
  if (!node_.boot_id.empty()) {
    record_base(node_.boot_id, {});
  }
  for (const auto& [replica, report] : node_.monotonic_lags) {
    if (report.first != node_.boot_id) {
      record_base(report.first, report.second);
    }
  }
}

void LogWriter::advance_oldest_readable() {
  const MonotonicTime now = node_.now.monotonic;
  if (now < next_retention_at_) {
    return;
  }
  next_retention_at_ = now + (kVersionRetention / 4);
  retained_snapshots_[assign_timestamp()] = now + kVersionRetention;
  while (retained_snapshots_.begin()->second <= now) {
    sealed_clock_.oldest_readable = retained_snapshots_.begin()->first;
    retained_snapshots_.erase(retained_snapshots_.begin());
  }
}

void LogWriter::release_snapshots() {
  for (auto& [timestamp, retained_until] : retained_snapshots_) {
    retained_until = node_.now.monotonic;
  }
}

bool LogWriter::retain_snapshot(Timestamp timestamp, Duration duration) {
  if (timestamp < sealed_clock_.oldest_readable) {
    return false;
  }
  // When the table is full, extending an older snapshot retains this one too.
  const auto newer = retained_snapshots_.upper_bound(timestamp);
  const bool is_merged =
      retained_snapshots_.size() >= kMaxRetainedSnapshots && newer != retained_snapshots_.begin();
  MonotonicTime& expiry = is_merged ? std::prev(newer)->second : retained_snapshots_[timestamp];
  expiry = std::max(expiry, node_.now.monotonic + duration);
  return true;
}

void LogWriter::on_entry_applied() {
  UnappliedEntry entry = std::move(unapplied_entries_.front());
  unapplied_entries_.pop_front();
  unapplied_bytes_ -= entry.records.size();
  unapplied_sample_bytes_ -= entry.sample_bytes;
  recycle_buffer(std::move(entry.records));
  ++applied_count_;
  // A running mean whose samples are capped, so that one pause or disk stall barely moves it.
  // Sparse samples weigh more: an estimate that is too high refuses work and so causes few entries.
  const MonotonicTime now = node_.now.monotonic;
  const Duration sample =
      std::min(now - entry.sealed_at, latency_ + std::max<Duration>(latency_, 2ms));
  const Duration interval = now - std::exchange(last_applied_at_, now) + 1us;
  const auto sample_count = std::clamp<std::uint64_t>(kLatencyWindow / interval, 4, 64);
  latency_ += (sample - latency_) / static_cast<int>(std::min(applied_count_, sample_count));
  min_latency_.add_sample(now - entry.sealed_at, now);
  min_write_time_.add_sample(log_.get_write_time(), now);
}

// Under any load, an entry can wait for a running sync before its own.
Duration LogWriter::get_base_latency() const {
  const Duration idle_latency = std::min(latency_, min_latency_.get_minimum());
  return std::min(latency_, std::max(idle_latency + get_disk_time(), kMinBusyLatency));
}

Duration LogWriter::get_disk_time() const {
  return std::min({latency_, log_.get_write_time(), min_write_time_.get_minimum()});
}

void LogWriter::refresh_latency() {
  if (unapplied_entries_.empty() && node_.now.monotonic - last_applied_at_ > kLatencyWindow / 10) {
    request_entry();
  }
}

Timestamp LogWriter::assign_timestamp() {
  clock_ = std::max(add_ticks(clock_, 1), get_physical_timestamp());
  return clock_;
}

bool LogWriter::observe_client_timestamp(Timestamp timestamp) {
  const Duration max_lead = 2 * (kCeilingLead + node_.options.max_clock_error);
  if (timestamp > std::max(clock_, get_physical_timestamp(max_lead))) {
    return false;
  }
  observe_timestamp(timestamp);
  return true;
}

std::uint64_t LogWriter::protect_timestamp(Timestamp timestamp) {
  observe_timestamp(timestamp);
  if (std::max(timestamp, get_physical_timestamp(kCeilingLead / 2)) > sealed_clock_.ceiling) {
    request_entry();
  }
  return timestamp <= logged_clock_.ceiling ? 0 : get_appended_entry_count();
}

Barrier LogWriter::request_lazy_confirmation() {
  if (unapplied_entries_.empty() ||
      node_.now.monotonic - unapplied_entries_.front().sealed_at > kMaxConfirmingLatency ||
      latency_ > kMaxConfirmingLatency) {
    return {.round = request_confirmation()};
  }
  return request_confirming_entry();
}

Barrier LogWriter::request_confirmation_by(WallTime deadline) {
  if (deadline < node_.now.wall + (4 * latency_) - kAnswerGrace) {
    return {.round = request_confirmation()};
  }
  return request_lazy_confirmation();
}

void LogWriter::run_after(const Barrier& barrier, std::function<void()> action) {
  auto& queue = barrier.entry_count > applied_count_ ? awaiting_entry_ : awaiting_round_;
  queue.push_back({barrier, std::move(action)});
}

void LogWriter::run_passed_barriers() {
  for (auto* queue : {&awaiting_entry_, &awaiting_round_}) {
    while (!queue->empty() && is_passed(queue->front().barrier)) {
      const std::function<void()> action = std::move(queue->front().action);
      queue->pop_front();
      action();
    }
  }
}

}  // namespace firmdb::site
