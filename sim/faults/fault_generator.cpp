#include "sim/faults/fault_generator.h"

#include "sim/runtime/message_format.h"

namespace firmdb::sim {
namespace {

/// How long a fault waits for its trigger message.
constexpr Duration kTriggerTimeout = 30ms;

FaultInjector::Nodes list_all_nodes(Cluster& cluster) {
  FaultInjector::Nodes nodes;
  for (Node& node : cluster.get_nodes()) {
    nodes.push_back(&node);
  }
  return nodes;
}

}  // namespace

FaultGenerator::FaultGenerator(Cluster& cluster, FaultInjector& injector,
                               FaultGeneratorOptions options)
    : cluster_(cluster),
      random_(cluster.get_random()),
      injector_(injector),
      options_(std::move(options)) {}

void FaultGenerator::start(WallTime end_time) {
  if (options_.kinds.empty()) {
    return;
  }
  end_time_ = end_time;
  for (Node& node : cluster_.get_nodes()) {
    disk_copies_[node.get_id()] = node.get_disk().get_image();
  }
  cluster_.get_world().send_observer = std::bind_front(&FaultGenerator::on_message_sent, this);
  schedule_next_fault();
}

void FaultGenerator::schedule_next_fault() {
  Scheduler& scheduler = cluster_.get_scheduler();
  // A short interval makes the fault strike during the recovery from the previous one.
  const bool is_follow_up = fault_count_ > 0 && random_.draw_boolean(0.25);
  const Duration delay = random_.draw_exponential(is_follow_up ? 15ms : options_.mean_interval) +
                         (fault_count_ == 0 ? options_.start_delay : Duration());
  if (cluster_.get_time() + delay + kTriggerTimeout >= end_time_ ||
      fault_count_ == options_.max_count) {
    return;
  }
  const int fault_index = ++fault_count_;
  scheduler.schedule_after(delay, [this] {
    if (!seen_message_types_.empty() && random_.draw_boolean(0.6)) {
      trigger_message_type_ = random_.draw_element(seen_message_types_);
    } else {
      inject_fault(draw_node());
    }
  });
  scheduler.schedule_after(delay + kTriggerTimeout, [this, fault_index] {
    if (fault_index == fault_count_ && std::exchange(trigger_message_type_, std::nullopt)) {
      inject_fault(draw_node());
    }
  });
}

void FaultGenerator::on_message_sent(const Host& sender, ByteView message) {
  if (static_cast<Channel>(message.front()) != Channel::kSite) {
    return;
  }
  const std::uint8_t type = get_site_message_type(message);
  seen_message_types_.insert(type);
  if (type == trigger_message_type_) {
    trigger_message_type_.reset();
    const Duration max_delay = random_.draw_choice<Duration>({0us, 300us, 3ms});
    cluster_.get_scheduler().schedule_after(
        random_.draw_duration({}, max_delay),
        [this, node = *sender.node] { inject_fault(cluster_.get_node(node)); });
  }
}

Node& FaultGenerator::draw_node() {
  const SiteId site = random_.draw_boolean(0.4) ? last_site_ : cluster_.draw_site();
  const ShardIndex shard_index = cluster_.draw_shard_index(site);
  Node* const leader = cluster_.find_leader(site, shard_index);
  if (leader != nullptr && random_.draw_boolean(0.7)) {
    return *leader;
  }
  return *random_.draw_element(cluster_.list_replicas(site, shard_index));
}

FaultInjector::Nodes FaultGenerator::draw_failing_nodes(Node& node) {
  NodeId id = node.get_id();
  const ShardIndex shard_count = cluster_.get_shard_count(id.site);
  if (shard_count == 1 || random_.draw_boolean(0.4)) {
    return {&node};
  }
  FaultInjector::Nodes nodes;
  for (id.shard_index = 0; id.shard_index < shard_count; ++id.shard_index) {
    nodes.push_back(&cluster_.get_node(id));
  }
  return nodes;
}

void FaultGenerator::inject_fault(Node& node) {
  if (cluster_.get_time() >= end_time_) {
    return;
  }
  last_site_ = node.get_id().site;
  const FaultKind kind = random_.draw_element(options_.kinds);
  const Duration duration =
      random_.draw_duration(500us, random_.draw_boolean(0.3) ? 30ms : options_.max_duration);
  if (kind < FaultKind::kSitePause) {
    inject_node_fault(kind, draw_failing_nodes(node), duration);
  } else {
    inject_site_fault(kind, node.get_location(), duration);
  }
  Node& copied_node = draw_node();
  disk_copies_[copied_node.get_id()] = copied_node.get_disk().get_image();
  schedule_next_fault();
}

void FaultGenerator::inject_node_fault(FaultKind kind, const FaultInjector::Nodes& nodes,
                                       Duration duration) {
  const Duration stall = random_.draw_duration(2ms, 40ms);
  const Direction direction = draw_direction();
  const auto for_each_node = [&](const std::function<void(Node&)>& inject) {
    for (Node* node : nodes) {
      inject(*node);
    }
  };
  switch (kind) {
    case FaultKind::kPause:
      return injector_.pause_nodes(nodes, duration);
    case FaultKind::kKill:
      return injector_.kill_nodes(nodes, duration);
    case FaultKind::kPowerLoss:
      return injector_.cut_power(nodes, duration);
    case FaultKind::kEmptyDisk:
      return for_each_node([&](Node& node) { lose_disk(node, {}, duration); });
    case FaultKind::kOldDisk:
      return for_each_node(
          [&](Node& node) { lose_disk(node, disk_copies_[node.get_id()], duration); });
    case FaultKind::kFailedDisk:
      return for_each_node([&](Node& node) { injector_.fail_disk(node, duration); });
    case FaultKind::kSlowDisk:
      return injector_.slow_disks(nodes, 4 * stall, duration);
    case FaultKind::kSlowCpu:
      return injector_.slow_cpus(nodes, stall / 100, duration);
    case FaultKind::kPeriodicPause:
      return for_each_node([&, run_time = random_.draw_duration(1ms, 20ms)](Node& node) {
        injector_.pause_periodically(node, stall, run_time, duration);
      });
    case FaultKind::kClockStep:
      return step_machine_clock(nodes, duration);
    case FaultKind::kNodePartition:
      return for_each_node([&, includes_clients = random_.draw_boolean(0.5)](Node& node) {
        injector_.isolate_node(node, direction, includes_clients, duration);
      });
    case FaultKind::kReplicaPartition:
      return for_each_node([&](Node& node) { injector_.isolate_from_replicas(node, duration); });
    case FaultKind::kLeadershipTransfer:
      return for_each_node([&](Node& node) { injector_.transfer_leadership(node); });
    default:
      return for_each_node([&](Node& node) { injector_.reset_sessions(node); });
  }
}

void FaultGenerator::inject_site_fault(FaultKind kind, SiteId location, Duration duration) {
  FaultInjector::Nodes nodes = cluster_.list_nodes_at(location);
  const SiteId other_site = cluster_.draw_site();
  const Duration delay = random_.draw_duration(2ms, 120ms);
  switch (kind) {
    case FaultKind::kSitePause:
      return injector_.pause_nodes(nodes, duration);
    case FaultKind::kSitePowerLoss:
      return injector_.cut_power(nodes, duration);
    case FaultKind::kSiteSlowDisk:
      return injector_.slow_disks(nodes, delay / 2, duration);
    case FaultKind::kSiteStalls:
      return injector_.stall_nodes(
          nodes, {random_.draw_choice<Duration>({13ms, 25ms, 100ms}), 1ms, delay / 4 + 1ms},
          duration);
    case FaultKind::kSiteClockStep:
      return step_clocks(nodes, duration);
    case FaultKind::kSitePartition: {
      const SiteId second_location = random_.draw_boolean(0.3) ? other_site : location;
      return injector_.isolate_sites({location, second_location}, draw_direction(), duration);
    }
    case FaultKind::kLinkCut: {
      const std::vector peers{other_site, cluster_.draw_site(), cluster_.draw_site()};
      return injector_.cut_links(location, peers, draw_direction(), duration);
    }
    case FaultKind::kDegradedLink:
      return injector_.degrade_link(location, other_site, random_.draw_choice({0.0, 0.5, 1.0}),
                                    delay, duration);
    case FaultKind::kClusterClockStep:
      return step_clocks(list_all_nodes(cluster_), duration);
    default:
      return injector_.cut_power(list_all_nodes(cluster_), duration);
  }
}

void FaultGenerator::lose_disk(Node& node, DiskImage image, Duration duration) {
  if (add_to_minority(damaged_replicas_, node.get_id())) {
    injector_.replace_disk(node, std::move(image), duration);
  } else {
    injector_.cut_power({&node}, duration);
  }
}

void FaultGenerator::step_machine_clock(const FaultInjector::Nodes& nodes, Duration duration) {
  const bool is_large =
      random_.draw_boolean(0.5) && std::ranges::all_of(nodes, [this](const Node* node) {
        return add_to_minority(stepped_replicas_, node->get_id());
      });
  const Duration step = is_large ? Duration(8h) : 50ms;
  injector_.step_clocks(nodes, random_.draw_choice({step, -step}), duration);
}

void FaultGenerator::step_clocks(const FaultInjector::Nodes& nodes, Duration duration) {
  const auto step = random_.draw_choice<Duration>({50ms, -50ms, 1s, -1s, 8h, -8h});
  injector_.step_clocks(nodes, step, duration, random_.draw_choice<Duration>({0ms, 10ms}));
}

bool FaultGenerator::add_to_minority(ReplicaSets& sets, NodeId node) const {
  std::set<ReplicaIndex>& replicas = sets[node.get_shard()];
  if (replicas.size() < cluster_.get_options().replica_count / 2U) {
    replicas.insert(node.replica);
  }
  return replicas.contains(node.replica);
}

Direction FaultGenerator::draw_direction() {
  return random_.draw_choice(
      {Direction::kBoth, Direction::kBoth, Direction::kOutgoing, Direction::kIncoming});
}

}  // namespace firmdb::sim
