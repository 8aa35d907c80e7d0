#include "server/shard_host.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/cpu_affinity.h"
#include "net/clocks.h"
#include "net/cpu_saturation.h"
#include "server/certificate_status.h"
#include "server/disk_status.h"
#include "server/process_tuning.h"

namespace firmdb::server {
namespace {

constexpr Duration kStatusInterval = std::chrono::seconds(1);

constexpr Duration kHandoverTimeout = std::chrono::seconds(1);
/// A leader that has handed over keeps running this long, to vote for its successor.
constexpr Duration kHandoverLinger = std::chrono::milliseconds(100);

/// Removes the numbers, so that a warning whose measured value varies is logged once.
std::string make_warning_key(std::string warning) {
  std::erase_if(warning, [](char character) { return absl::ascii_isdigit(character); });
  return warning;
}

}  // namespace

ShardHost::ShardHost(const Components& components)
    : components_(components),
      process_cpus_(list_allowed_cpus()),
      // A normal recovery ends before the first check, so it logs no warning.
      next_status_time_(components.endpoint.read_clocks().monotonic + kStatusInterval) {
  shard::Shard& shard = components.shard;
  components.endpoint.set_refusal_handlers(
      [&shard](NodeId node) { return shard.encode_fence_notice(node.get_shard()); },
      [&shard](NodeId sender, ByteView notice, Instant now) {
        shard.handle_fence_notice(sender.get_shard(), notice, now);
      });
  apply_role_settings();
}

void ShardHost::begin_shutdown(bool has_followers) {
  const bool needs_handover = has_followers && components_.shard.is_leader();
  components_.log.write_info("stopping", {{"handover", needs_handover}});
  stop_time_ = components_.endpoint.read_clocks().monotonic;
  if (needs_handover) {
    components_.shard.begin_shutdown();
    stop_time_ += kHandoverTimeout;
  }
}

void ShardHost::on_connect(PeerId peer, std::string_view identity, Instant now) {
  components_.shard.on_connect(peer, identity, now);
}

void ShardHost::on_disconnect(PeerId peer, Instant now) {
  components_.shard.on_disconnect(peer, now);
}

void ShardHost::on_message(PeerId peer, ByteView message, Instant now) {
  components_.shard.on_message(peer, message, now);
}

MonotonicTime ShardHost::poll(Instant now) {
  if (components_.emulation != nullptr) {
    apply_disk_emulation();
  }
  const MonotonicTime next_poll_time = components_.shard.poll(now);
  check_leadership(now.monotonic);
  check_leader_cpu();
  if (now.monotonic >= next_status_time_) {
    next_status_time_ = now.monotonic + kStatusInterval;
    check_status();
  }
  if (now.monotonic >= stop_time_ || !failure_.empty()) {
    components_.endpoint.stop();
  }
  return std::min({next_poll_time, next_status_time_, stop_time_});
}

void ShardHost::apply_disk_emulation() {
  const Duration min_sync_time = components_.emulation->get_min_sync_time(components_.node);
  if (std::exchange(min_sync_time_, min_sync_time) != min_sync_time) {
    components_.log_store.set_min_write_duration(min_sync_time);
  }
}

void ShardHost::check_leadership(MonotonicTime now) {
  if (components_.shard.is_leader() == is_leader_) {
    return;
  }
  is_leader_ = !is_leader_;
  apply_role_settings();

  if (is_leader_) {
    components_.log.write_info("leadership_gained");
  } else {
    components_.log.write_info("leadership_lost",
                               {{"cause", components_.shard.get_leadership_loss_cause()}});
  }
  if (stop_time_ != MonotonicTime::max()) {
    stop_time_ = std::min(stop_time_, now + kHandoverLinger);
  }
}

void ShardHost::apply_role_settings() {
  // A follower is paced by its leader's entries.
  components_.endpoint.set_pacing(is_leader_);
  const NodeSettings& settings = components_.settings;
  if (settings.leader_cpus.empty() && settings.follower_cpus.empty()) {
    return;
  }
  set_default_thread_cpus(process_cpus_);
  const std::vector<int>& cpus = is_leader_ ? settings.leader_cpus : settings.follower_cpus;
  cpu_return_policy_ = {};
  if (is_leader_ && cpus.size() > 1) {
    // The kernel moves a thread at its wake-up, and a new leader with a backlog does not sleep.
    set_allowed_cpus({cpus.front()});
  }
  if (!set_allowed_cpus(cpus.empty() ? process_cpus_ : cpus)) {
    components_.log.write_warning("cpus_unavailable", {{"cpus", cpus}});
  }
}

void ShardHost::check_leader_cpu() {
  const std::vector<int>& cpus = components_.settings.leader_cpus;
  if (!is_leader_ || cpus.size() < 2 || ::sched_getcpu() == cpus.front()) {
    cpu_return_policy_.record_own_cpu();
  } else if (cpu_return_policy_.should_return(net::read_cpu_wait_time())) {
    const MonotonicTime start = net::read_monotonic_clock();
    set_allowed_cpus({cpus.front()});
    set_allowed_cpus(cpus);
    cpu_return_policy_.record_return(net::read_monotonic_clock() - start);
  }
}

void ShardHost::check_status() {
  protocol::StatusReply status = components_.shard.get_status();
  describe_certificate_expiry(components_.endpoint, status);
  describe_disk_space(components_.log_store.get_disk_space(), status);
  if (std::exchange(role_, status.role) != status.role) {
    components_.log.write_info("role", {{"role", role_}, {"applied_index", status.applied_index}});
  }
  if (std::exchange(unreachable_sites_, status.unreachable_sites) != status.unreachable_sites) {
    components_.log.write_warning("unreachable_sites", {{"sites", unreachable_sites_}});
  }
  log_warnings(status.warnings);
  if (status.role == "failed") {
    failure_ = absl::StrJoin(status.warnings, "; ");
  }
}

void ShardHost::log_warnings(const std::vector<std::string>& warnings) {
  std::set<std::string> keys;
  for (const std::string& warning : warnings) {
    if (!warning_keys_.contains(*keys.insert(make_warning_key(warning)).first)) {
      components_.log.write_warning("warning", {{"message", warning}});
    }
  }
  if (keys.empty() && !warning_keys_.empty()) {
    components_.log.write_info("warnings_cleared");
  }
  warning_keys_ = std::move(keys);
}

}  // namespace firmdb::server
