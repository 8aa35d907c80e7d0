#include "sim/faults/fault_injector.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

namespace firmdb::sim {
namespace {

constexpr std::string_view kSlowDiskFault = "slow_disk";

}  // namespace

void FaultInjector::pause_nodes(const Nodes& nodes, Duration duration) {
  inject_node_fault(
      "pause", nodes, duration, [](Node& node) { node.get_process().pause(); },
      [](Node& node) { node.get_process().resume(); });
}

void FaultInjector::kill_nodes(const Nodes& nodes, Duration duration) {
  stop_nodes("kill", nodes, false, duration);
}

void FaultInjector::cut_power(const Nodes& nodes, Duration duration) {
  stop_nodes("power_loss", nodes, true, duration);
}

void FaultInjector::replace_disk(Node& node, DiskImage image, Duration duration) {
  stop_nodes(image.term == replication::Term{} ? "empty_disk" : "old_disk", {&node}, true,
             duration);
  node.get_disk().set_image(std::move(image));
}

void FaultInjector::fail_disk(Node& node, Duration duration) {
  inject_node_fault(
      "failed_disk", {&node}, duration, [](Node& target) { target.get_disk().inject_failure(); },
      [this](Node& target) {
        target.crash();
        target.get_disk().crash(false);
        if (stop_counts_[target.get_id()] == 0) {
          target.start();
        }
      });
}

void FaultInjector::slow_disks(const Nodes& nodes, Duration extra_sync_delay, Duration duration) {
  FaultRecord& record = log_fault(kSlowDiskFault, nodes, duration);
  for (Node* node : nodes) {
    node->get_disk().add_sync_delay(extra_sync_delay);
    cluster_.get_scheduler().schedule_after(duration, [=, this, &record] {
      node->get_disk().add_sync_delay(-extra_sync_delay);
      // The delays of overlapping faults add up, so one sync can outlast kRecoveryAllowance.
      record.end =
          std::max(record.end, cluster_.get_time() + node->get_disk().get_remaining_sync_time());
    });
  }
}

void FaultInjector::slow_cpus(const Nodes& nodes, Duration extra_work_cost, Duration duration) {
  inject_node_fault(
      "slow_cpu", nodes, duration,
      [=](Node& node) { node.get_process().add_work_cost(extra_work_cost); },
      [=](Node& node) { node.get_process().add_work_cost(-extra_work_cost); });
}

void FaultInjector::pause_periodically(Node& node, Duration pause_duration, Duration run_duration,
                                       Duration duration) {
  log_fault("periodic_pause", {&node}, duration + pause_duration);
  Scheduler& scheduler = cluster_.get_scheduler();
  for (Duration delay{}; delay < duration; delay += pause_duration + run_duration) {
    scheduler.schedule_after(delay, [&node] { node.get_process().pause(); });
    scheduler.schedule_after(delay + pause_duration, [&node] { node.get_process().resume(); });
  }
}

void FaultInjector::stall_nodes(const Nodes& nodes, const StallPattern& pattern,
                                Duration duration) {
  log_fault("stalls", nodes, duration);
  for (Node* node : nodes) {
    const std::uint64_t seed = cluster_.get_options().seed + (stall_count_++ << 32U);
    schedule_stalls(cluster_.get_scheduler(), node->get_process(), pattern, duration, seed);
  }
}

void FaultInjector::step_clocks(const Nodes& nodes, Duration step, Duration duration,
                                Duration max_skew) {
  cluster_.get_world().trace.print_event("fault parameter: clock step of {} us", step.count());
  const auto make_action = [this, max_skew](Duration amount) {
    return [this, max_skew, amount](Node& node) {
      const auto apply_step = [&node, amount] { node.get_process().step_wall_clock(amount); };
      if (max_skew == Duration()) {
        apply_step();
      } else {
        cluster_.get_scheduler().schedule_after(cluster_.get_random().draw_duration({}, max_skew),
                                                apply_step);
      }
    };
  };
  FaultRecord& record =
      inject_node_fault(kClockStepFault, nodes, duration, make_action(step), make_action(-step));
  record.forward_step_at = cluster_.get_time() + (step > Duration() ? Duration() : duration);
  record.forward_step = std::chrono::abs(step);
  repair_time_ = std::max(repair_time_, cluster_.get_time() + duration + max_skew);
}

void FaultInjector::isolate_node(Node& node, Direction direction, bool includes_clients,
                                 Duration duration) {
  log_fault(direction == Direction::kBoth ? "node_partition" : "one_way_node_partition", {&node},
            duration);
  const LinkFault partition =
      make_partition([id = node.get_id()](const Host& host) { return host.node == id; }, direction);
  inject_link_fault({[=](const Host& sender, const Host& receiver) {
                      return (includes_clients || (sender.node && receiver.node)) &&
                             partition.matches(sender, receiver);
                    }},
                    duration);
}

void FaultInjector::isolate_from_replicas(Node& node, Duration duration) {
  log_fault("replica_partition", {&node}, duration);
  inject_link_fault({[id = node.get_id()](const Host& sender, const Host& receiver) {
                      return sender.node && receiver.node &&
                             sender.node->get_shard() == receiver.node->get_shard() &&
                             (sender.node == id || receiver.node == id);
                    }},
                    duration);
}

void FaultInjector::isolate_sites(const std::vector<SiteId>& locations, Direction direction,
                                  Duration duration) {
  const std::string_view name =
      direction == Direction::kBoth ? "site_partition" : "one_way_site_partition";
  const LinkFault partition = make_partition(
      [locations](const Host& host) { return absl::c_linear_search(locations, host.location); },
      direction);
  if (cluster_.get_options().placement == Placement::kSameSite) {
    inject_link_cut(fmt::format("{} of {}", name, fmt::join(locations, ",")), partition, duration);
  } else {
    log_fault(name, {}, duration, locations);
    inject_link_fault(partition, duration);
  }
}

void FaultInjector::cut_links(SiteId location, const std::vector<SiteId>& peers,
                              Direction direction, Duration duration) {
  const LinkFault partition =
      make_partition([=](const Host& host) { return host.location == location; }, direction);
  const auto matches = [=](const Host& sender, const Host& receiver) {
    const SiteId peer = sender.location == location ? receiver.location : sender.location;
    return partition.matches(sender, receiver) && absl::c_linear_search(peers, peer);
  };
  inject_link_cut(
      fmt::format("{}link_cut of {} and {}", direction == Direction::kBoth ? "" : "one_way_",
                  location, fmt::join(peers, ",")),
      {matches}, duration);
}

void FaultInjector::inject_link_cut(std::string_view name, const LinkFault& cut,
                                    Duration duration) {
  watch_link_cut(cut, cluster_.get_time() + duration, log_fault(name, {}, duration));
  inject_link_fault(cut, duration);
}

void FaultInjector::watch_link_cut(const LinkFault& cut, WallTime repair_time,
                                   FaultRecord& record) {
  const auto is_cut = [&](SiteId first, SiteId second) {
    return cut.matches({first}, {second}) || cut.matches({second}, {first});
  };
  std::vector<std::pair<ShardId, SiteId>> leader_locations;
  for (const ShardId shard : log_.get_shards()) {
    const SiteId site = get_site(shard);
    const Node* leader = cluster_.find_leader(site, get_shard_index(shard));
    const SiteId location = leader != nullptr ? leader->get_location() : site;
    for (const auto& [other, other_location] : leader_locations) {
      if (is_cut(other_location, location)) {
        record.cut_pairs.insert(std::minmax(other, shard));
      }
    }
    leader_locations.emplace_back(shard, location);
    // Nothing relays the messages of clients, or those between a shard's replicas.
    if (is_cut(site, location) && !absl::c_linear_search(record.locations, site)) {
      record.locations.push_back(site);
    }
    // Of two replicas that are cut apart, one that does not lead counts as faulty.
    std::vector<SiteId> connected_locations{location};
    for (const Node* node : cluster_.list_replicas(site, get_shard_index(shard))) {
      if (absl::c_none_of(connected_locations, std::bind_front(is_cut, node->get_location()))) {
        connected_locations.push_back(node->get_location());
      } else if (!absl::c_linear_search(record.nodes, node->get_id())) {
        record.nodes.push_back(node->get_id());
      }
    }
  }
  if (cluster_.get_time() + 1ms < repair_time) {
    cluster_.get_scheduler().schedule_after(
        1ms, [=, this, &record] { watch_link_cut(cut, repair_time, record); });
  }
}

void FaultInjector::degrade_link(SiteId first, SiteId second, double loss_ratio,
                                 Duration max_extra_delay, Duration duration) {
  log_fault("degraded_link", {}, duration + max_extra_delay, {first, second});
  const auto matches = [=](const Host& sender, const Host& receiver) {
    return std::minmax(sender.location, receiver.location) == std::minmax(first, second);
  };
  inject_link_fault({matches, loss_ratio, max_extra_delay}, duration);
}

void FaultInjector::transfer_leadership(Node& node) {
  if (node.is_running_leader()) {
    log_fault("leadership_transfer", {&node}, {});
    node.get_shard().transfer_leadership(std::nullopt);
    node.get_process().request_poll();
  }
}

void FaultInjector::reset_sessions(Node& node) {
  // The messages in flight are lost without a failover, as in a short partition of the site.
  log_fault("session_reset", {&node}, {}, {node.get_id().site});
  node.get_endpoint().reset_sessions();
}

FaultRecord& FaultInjector::log_fault(std::string_view name, const Nodes& nodes, Duration duration,
                                      std::vector<SiteId> locations) {
  const WallTime now = cluster_.get_time();
  FaultRecord record{
      std::string(name), now, now + duration + kRecoveryAllowance, {}, std::move(locations)};
  Nodes affected_nodes = nodes;
  for (const SiteId location : record.locations) {
    absl::c_copy(cluster_.list_nodes_at(location), std::back_inserter(affected_nodes));
  }
  std::string node_names;
  for (Node* node : affected_nodes) {
    record.nodes.push_back(node->get_id());
    node_names += " " + node->get_endpoint().get_name() + (node->is_running_leader() ? "*" : "");
  }
  record.description = fmt::format("{} until {}:{}", name, format_time(now + duration), node_names);
  cluster_.get_world().trace.print_event("fault {}", record.description);
  repair_time_ = std::max(repair_time_, now + duration);
  FaultRecord& logged_record = log_.add_record(std::move(record));
  // A leader with a wrong clock keeps serving.
  if (name != kClockStepFault) {
    for (Node* node : affected_nodes) {
      watch_leadership(*node, now + duration, logged_record);
      const ShardId shard = node->get_id().get_shard();
      Node* leader = cluster_.find_leader(node->get_id().site, get_shard_index(shard));
      if (leader != nullptr && 2 * log_.count_faulty_replicas(shard, {now, now + 1ms}) >
                                   cluster_.get_options().replica_count) {
        watch_step_down(*leader, logged_record);
      }
    }
  }
  return logged_record;
}

void FaultInjector::watch_leadership(Node& node, WallTime repair_time, FaultRecord& record) {
  if (node.is_running_leader()) {
    record.leader_sites.insert(node.get_id().site);
  } else if (cluster_.get_time() + 1ms < repair_time) {
    // A faulty follower can still be elected.
    cluster_.get_scheduler().schedule_after(
        1ms, [=, this, &node, &record] { watch_leadership(node, repair_time, record); });
  }
}

void FaultInjector::watch_step_down(Node& leader, FaultRecord& record) {
  if (!leader.is_running_leader()) {
    record.has_deposed_leader = true;
  } else if (cluster_.get_time() + 1ms < record.end) {
    cluster_.get_scheduler().schedule_after(
        1ms, [this, &leader, &record] { watch_step_down(leader, record); });
  }
}

FaultRecord& FaultInjector::inject_node_fault(std::string_view name, const Nodes& nodes,
                                              Duration duration, const NodeAction& inject,
                                              const NodeAction& repair) {
  FaultRecord& record = log_fault(name, nodes, duration);
  for (Node* node : nodes) {
    inject(*node);
    cluster_.get_scheduler().schedule_after(duration, [node, repair] { repair(*node); });
  }
  return record;
}

void FaultInjector::inject_link_fault(LinkFault fault, Duration duration) {
  Links& links = cluster_.get_world().links;
  const Links::FaultId id = links.add_fault(std::move(fault));
  cluster_.get_scheduler().schedule_after(duration, [&links, id] { links.remove_fault(id); });
}

void FaultInjector::stop_nodes(std::string_view name, const Nodes& nodes, bool is_power_loss,
                               Duration duration) {
  inject_node_fault(
      name, nodes, duration,
      [this, is_power_loss](Node& node) {
        ++stop_counts_[node.get_id()];
        node.crash(is_power_loss);
      },
      [this](Node& node) {
        if (--stop_counts_[node.get_id()] == 0) {
          node.start();
        }
      });
}

}  // namespace firmdb::sim
