#include "tests/replication/test_shard.h"

#include <fmt/ranges.h>

namespace firmdb::replication {

Machine::Machine(TestShard& shard, ReplicaIndex replica_index)
    : index(replica_index),
      process(shard.scheduler, shard.random),
      disk(process, shard.random, shard.options.sync_delay),
      shard_(shard) {}

void Machine::start_node() {
  if (!node && shard_.listed_replicas.contains(index)) {
    const TestShardOptions& options = shard_.options;
    commit_count_at_start_ = shard_.checker.get_commit_count();
    has_sent_voter_ack_ = false;
    node.emplace(index, shard_.listed_replicas, options.replica, shard_.random.draw_bits(),
                 static_cast<Network&>(*this), disk, options.load, shard_.checker);
    process.start(*node, [this] { return node->get_work_count(); });
  }
}

void Machine::crash_node() {
  if (node) {
    process.stop();
    node.reset();
    disk.crash(true);
  }
}

std::string_view Machine::get_role() const { return node ? node->get_status().role : "stopped"; }

bool Machine::has_completed(const MembershipChange& change) const {
  const Configuration& configuration = node->get_replica().get_configuration();
  return configuration.phase == ChangePhase::kStable &&
         change.is_applied_to(configuration.new_voters) &&
         node->get_status().is_configuration_committed;
}

void Machine::check_caught_up() const {
  const sim::DiskImage& image = disk.get_image();
  AppliedState state;
  if (!image.checkpoint.chunks.empty()) {
    state = decode_bytes<SnapshotChunk>(image.checkpoint.chunks.front()).value().state;
  }
  for (std::uint64_t log_index = to_number(image.checkpoint.info.position.index) + 1;
       state.entry_count < commit_count_at_start_ && log_index >= image.first_index &&
       log_index < image.first_index + image.entries.size();
       ++log_index) {
    const Bytes& payload = image.entries[log_index - image.first_index].payload;
    state = payload.empty() ? state : get_next_state(state, payload);
  }
  check_property(state.entry_count >= commit_count_at_start_ && shard_.checker.is_committed(state),
                 "a replica joined a quorum without an entry committed before its restart");
}

void Machine::send_message(PeerId peer, ByteView message, const SendOptions& /*options*/) {
  const SentMessage sent{index, to_node_id(peer).replica, Bytes(message)};
  const Message decoded = decode_bytes<Message>(message).value();
  if (const auto* append = std::get_if<Append>(&decoded.body)) {
    if (decoded.header.copy_id == kNoCopy) {
      shard_.checker.record_leader(decoded.header.term, node->get_process_id());
    }
    shard_.checker.record_append(*append);
  }
  const auto* ack = std::get_if<Ack>(&decoded.body);
  const bool is_first_voter_ack = ack != nullptr && ack->readiness != Readiness::kRecovering &&
                                  !std::exchange(has_sent_voter_ack_, true);
  if (is_first_voter_ack || std::holds_alternative<VoteGrant>(decoded.body) ||
      std::holds_alternative<VoteRequest>(decoded.body)) {
    check_caught_up();
  }
  if (shard_.cut_links.contains({sent.from, sent.to}) ||
      (shard_.should_drop && shard_.should_drop(sent, decoded.body))) {
    return;
  }
  const TestShardOptions& options = shard_.options;
  sim::Random& random = shard_.random;
  if (!random.draw_boolean(options.loss_ratio)) {
    shard_.deliver_message(sent, options.round_trip / 2 + random.draw_exponential(options.jitter));
  }
  if (random.draw_boolean(options.replay_ratio)) {
    shard_.deliver_message(sent, options.round_trip / 2 + random.draw_duration(0ms, 300ms));
  }
}

std::optional<Duration> Machine::get_round_trip(PeerId /*peer*/) const {
  return shard_.options.round_trip + 2 * shard_.options.jitter;
}

TestShard::TestShard(const TestShardOptions& shard_options)
    : options(shard_options),
      random(options.seed),
      listed_replicas(make_replica_range(options.replica_count)) {
  for (ReplicaIndex index = 0; index < options.replica_count + options.spare_count; ++index) {
    machines.emplace_back(*this, index).start_node();
  }
}

void TestShard::set_listed_replicas(ReplicaSet replicas) {
  listed_replicas = replicas;
  for (Machine& machine : machines) {
    if (!replicas.contains(machine.index)) {
      machine.crash_node();
    } else if (machine.node) {
      machine.node->get_replica().set_listed_replicas(replicas);
    }
  }
}

void TestShard::change_members(const MembershipChange& change) {
  set_listed_replicas(listed_replicas | change.added);
  for (const ReplicaIndex replica : change.added) {
    machines[replica].start_node();
  }
  wait_until([&] {
    Machine* const leader = find_leader();
    if (leader == nullptr) {
      return false;
    }
    if (const auto reason = leader->node->get_replica().change_members(change)) {
      throw std::logic_error(*reason);
    }
    return leader->has_completed(change);
  });
}

void TestShard::deliver_message(const SentMessage& message, Duration delay) {
  scheduler.schedule_after(delay, [this, message] {
    machines.at(message.to).process.post_event([message](Actor& actor, Instant now) {
      actor.on_message(to_peer_id({0, message.from}), message.encoded, now);
    });
  });
}

void TestShard::isolate_machine(const Machine& machine, bool drops_output, bool drops_input) {
  for (const Machine& peer : machines) {
    if (drops_output) {
      cut_links.emplace(machine.index, peer.index);
    }
    if (drops_input) {
      cut_links.emplace(peer.index, machine.index);
    }
  }
}

Machine* TestShard::find_leader() {
  Machine* leader = nullptr;
  Term leader_term{};
  for (Machine& machine : machines) {
    if (machine.node && machine.node->is_serving() &&
        machine.node->get_replica().get_term() > leader_term) {
      leader = &machine;
      leader_term = machine.node->get_replica().get_term();
    }
  }
  return leader;
}

Machine& TestShard::get_peer(const Machine& machine, std::size_t offset) {
  return machines[(machine.index + offset) % machines.size()];
}

void TestShard::wait_until(const std::function<bool()>& condition) {
  if (scheduler.run_until(condition, 30s)) {
    return;
  }
  std::string description = "no progress";
  for (const Machine& machine : machines) {
    const ReplicaStatus status = machine.node ? machine.node->get_status() : ReplicaStatus{};
    description += fmt::format(
        "\nreplica {}: {}, commit_index {}, last_index {}, voters {} to {} in phase {}, {}, {}",
        machine.index, machine.get_role(), fmt::underlying(status.commit_index),
        fmt::underlying(status.last_index), status.configuration.old_voters.mask,
        status.configuration.new_voters.mask, fmt::underlying(status.configuration.phase),
        status.warnings, status.counters);
  }
  throw std::logic_error(description);
}

Machine& TestShard::wait_until_stable() {
  const std::uint64_t commit_count = checker.get_commit_count();
  wait_until([&] {
    const Machine* leader = find_leader();
    return leader != nullptr && std::all_of(machines.begin(), machines.end(), [&](Machine& peer) {
             return !peer.node || peer.get_role() == "nonmember" ||
                    (peer.node->get_applied_count() >= commit_count &&
                     peer.node->get_replica().get_leader() == leader->index &&
                     peer.get_role() != "recovering");
           });
  });
  return *find_leader();
}

Duration TestShard::wait_for_failover(const Machine& old_leader) {
  const WallTime start = scheduler.get_time();
  wait_until([&] { return find_leader() != nullptr && find_leader() != &old_leader; });
  return scheduler.get_time() - start;
}

Duration TestShard::measure_commit_gap(Duration duration) {
  std::uint64_t commit_count = checker.get_commit_count();
  WallTime last_commit = scheduler.get_time();
  Duration longest_gap{};
  scheduler.run_until(
      [&] {
        longest_gap = std::max(longest_gap, scheduler.get_time() - last_commit);
        if (commit_count != checker.get_commit_count()) {
          commit_count = checker.get_commit_count();
          last_commit = scheduler.get_time();
        }
        return false;
      },
      duration);
  return longest_gap;
}

}  // namespace firmdb::replication
