// Random combinations of faults. FIRMDB_FIRST_SEED and FIRMDB_SEED_COUNT select other seeds.
#include <gtest/gtest.h>

#include "tests/replication/random_operator.h"

namespace firmdb::replication {
namespace {

TestShardOptions draw_options(std::uint64_t seed) {
  sim::Random random(~seed);
  TestShardOptions options{.seed = seed};
  options.replica_count = random.draw_choice<ReplicaIndex>({1, 3, 3, 3, 3, 5, 5, 5});
  options.round_trip = random.draw_choice<Duration>({200us, 200us, 5ms, 15ms});
  options.jitter = random.draw_choice<Duration>({10us, 200us, 2ms});
  options.sync_delay = random.draw_choice<Duration>({100us, 1ms, 10ms});
  options.loss_ratio = random.draw_choice({0.0, 0.01, 0.2});
  options.replay_ratio = random.draw_choice({0.0, 0.01, 0.2});
  options.load.proposal_interval = random.draw_choice<Duration>({500us, 2ms, 20ms});
  options.load.snapshot_chunk_count = random.draw_integer(1, 12);
  ReplicaOptions& replica = options.replica;
  replica.max_apply_bytes = random.draw_choice({1, 16384});
  replica.max_append_bytes = random.draw_choice({1, 1000, 50000});
  replica.max_in_flight_bytes = random.draw_choice({1000, 20000, 1000000});
  replica.max_cached_log_bytes = random.draw_choice({0, 3000, 1000000});
  replica.max_pending_log_bytes = random.draw_choice({2000, 1000000});
  replica.checkpoint_log_bytes = random.draw_choice({500, 10000, 1000000});
  replica.max_election_timeout = random.draw_choice<Duration>({10ms, 500ms});
  replica.min_handover_interval = random.draw_choice<Duration>({100ms, 5s});
  replica.leader_sync_interval = random.draw_choice<Duration>({0ms, 20ms});
  return options;
}

class FaultInjector {
 public:
  FaultInjector(TestShard& shard, DamageTracker& damage)
      : shard_(shard), random_(shard.random), damage_(damage) {}

  void inject_fault() {
    Machine& machine = draw_machine();
    const Duration duration = random_.draw_exponential(random_.draw_choice<Duration>({3ms, 60ms}));
    switch (random_.draw_integer(0, 10)) {
      case 0:
        restart_machine(machine, duration);
        break;
      case 1:
        restart_machine(machine, duration);
        damage_.damage_disk(machine);
        break;
      case 2:
        restart_most_machines(duration);
        break;
      case 3:
        machine.process.pause();
        shard_.scheduler.schedule_after(duration, [&machine] { machine.process.resume(); });
        break;
      case 4:
        machine.disk.add_sync_delay(duration);
        shard_.scheduler.schedule_after(
            2 * duration, [&machine, duration] { machine.disk.add_sync_delay(-duration); });
        break;
      case 5:
        damage_.take_backup(machine);
        break;
      case 6:
        if (machine.node) {
          machine.node->get_replica().transfer_leadership(std::nullopt);
        }
        break;
      case 7:
        if (machine.node) {
          machine.disk.inject_failure();
          shard_.scheduler.schedule_after(duration,
                                          [this, &machine] { restart_machine(machine, 1ms); });
        }
        break;
      default:
        cut_links(machine, duration);
    }
  }

 private:
  Machine& draw_machine() {
    Machine* const leader = shard_.find_leader();
    return leader != nullptr && random_.draw_boolean(0.4)
               ? *leader
               : shard_.machines[random_.draw_bits() % shard_.machines.size()];
  }

  void restart_machine(Machine& machine, Duration delay) {
    machine.crash_node();
    shard_.scheduler.schedule_after(delay, [&machine] { machine.start_node(); });
  }

  void restart_most_machines(Duration max_delay) {
    for (Machine& machine : shard_.machines) {
      if (random_.draw_boolean(0.8)) {
        restart_machine(machine, random_.draw_duration(0ms, max_delay));
        if (random_.draw_boolean(0.3)) {
          damage_.damage_disk(machine);
        }
      }
    }
  }

  void cut_links(const Machine& machine, Duration duration) {
    const std::int64_t kind = random_.draw_integer(0, 4);
    if (kind < 3) {
      shard_.isolate_machine(machine, kind != 0, kind != 1);
    }
    for (std::size_t count = 0; kind >= 3 && count < 2 * shard_.machines.size(); ++count) {
      const ReplicaIndex sender = draw_machine().index;
      shard_.cut_links.emplace(sender, draw_machine().index);
    }
    shard_.scheduler.schedule_after(2 * duration, [this] { shard_.cut_links.clear(); });
  }

  TestShard& shard_;
  sim::Random& random_;
  DamageTracker& damage_;
};

using Totals = std::map<std::string_view, std::uint64_t>;

void run_seed(std::uint64_t seed, bool changes_members, Totals& totals) {
  TestShardOptions options = draw_options(seed);
  if (changes_members) {
    options.replica_count = 2 + (seed % 4);
    options.spare_count = std::min(2, kMaxReplicaCount - options.replica_count);
  }
  TestShard shard(options);
  DamageTracker damage(shard);
  FaultInjector injector(shard, damage);
  RandomOperator shard_operator(shard, damage);
  if (changes_members) {
    shard_operator.start_changes();
  }
  const auto mean_interval = shard.random.draw_choice<Duration>({10ms, 40ms, 100ms});
  for (int count = 0; count < 40; ++count) {
    shard.scheduler.run_for(shard.random.draw_exponential(mean_interval));
    injector.inject_fault();
  }
  totals["commits_during_faults"] += shard.checker.get_commit_count();
  totals["changes_during_faults"] += shard_operator.get_change_count();
  shard_operator.stop_changes();
  shard.options.loss_ratio = std::min(shard.options.loss_ratio, 0.01);
  shard.scheduler.run_for(500ms);
  const std::uint64_t commit_count = shard.checker.get_commit_count();
  shard.wait_until([&] { return shard.checker.get_commit_count() > commit_count + 10; });
  shard.options.load.proposal_interval = {};
  shard.wait_until([&] { return shard_operator.is_idle(); });
  shard.wait_until_stable();
  for (const Machine& machine : shard.machines) {
    if (machine.node) {
      for (const auto& [name, value] : machine.node->get_status().counters) {
        totals[name] += value;
      }
    }
  }
}

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

Totals run_seeds(bool changes_members) {
  const std::uint64_t first_seed = read_environment_number("FIRMDB_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("FIRMDB_SEED_COUNT", 200);
  Totals totals;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_NO_THROW(run_seed(seed, changes_members, totals)) << "seed " << seed;
  }
  for (const char* name :
       {"commits_during_faults", "handovers", "step_downs", "log_truncations", "rewinds",
        "checkpoints_written", "checkpoints_received", "log_copies"}) {
    EXPECT_GT(totals[name], 0) << name;
    std::cout << name << ": " << totals[name] << "\n";
  }
  EXPECT_EQ(totals["messages_malformed"], 0);
  return totals;
}

TEST(RandomFaultTest, StaysSafeAndMakesProgressAfterRepair) { run_seeds(false); }

TEST(RandomFaultTest, StaysSafeAndCompletesMembershipChanges) {
  const std::uint64_t change_count = run_seeds(true)["changes_during_faults"];
  EXPECT_GT(change_count, 0);
  std::cout << "changes_during_faults: " << change_count << "\n";
}

}  // namespace
}  // namespace firmdb::replication
