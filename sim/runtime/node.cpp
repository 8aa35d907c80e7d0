#include "sim/runtime/node.h"

#include "sim/next_version/next_shard.h"
#include "sim/runtime/catalog_memo.h"

namespace firmdb::sim {
namespace {

void add_counter_metrics(const shard::Shard& shard, Counters& counters) {
  for (const protocol::Metric& metric : shard.get_status().metrics) {
    if (!metric.name.ends_with("_total")) {
      continue;
    }
    std::string name = metric.name;
    for (const protocol::Metric::Label& label : metric.labels) {
      if (label.name != "criticality") {
        name += ":" + label.value;
      }
    }
    counters[name] += static_cast<std::uint64_t>(metric.value);
  }
}

}  // namespace

Node::Node(World& world, shard::ShardOptions options, Duration sync_delay)
    : world_(world),
      options_(std::move(options)),
      process_(world.scheduler, world.random),
      endpoint_(
          world, process_,
          {world.topology[get_id().get_shard()].replica_locations[get_id().replica], get_id()},
          "node"),
      disk_(process_, world.random, sync_delay) {}

void Node::start() {
  if (shard_ || !is_listed()) {
    return;
  }
  world_.trace.print_event("{} starts", endpoint_.get_name());
  shard::ShardOptions options = options_;
  options.topology = world_.topology;
  options.compiler = get_memoizing_compiler();
  options.random_seed = world_.random.draw_bits();
  if (!has_next_version_ && disk_.get_image().accepted_version > options.versions.max) {
    ++counters_before_restart_["refused_old_binaries"];
    has_next_version_ = true;
  }
  endpoint_.set_max_version(has_next_version_ ? kNextVersions.max : options.versions.max);
  shard_ = (has_next_version_ ? create_next_shard : shard::create_shard)(
      std::move(options), endpoint_, disk_, process_);
  process_.start(*shard_, [this] { return shard_->get_work_count(); }, options_.boot_id.empty());
}

void Node::crash(bool is_power_loss) {
  if (!shard_) {
    return;
  }
  world_.trace.print_event("{} crashes", endpoint_.get_name());
  add_counter_metrics(*shard_, counters_before_restart_);
  process_.stop();
  shard_.reset();
  endpoint_.discard_sessions();
  disk_.crash(is_power_loss);
}

void Node::add_counters(Counters& counters) const {
  for (const auto& [name, count] : counters_before_restart_) {
    counters[name] += count;
  }
  if (shard_) {
    add_counter_metrics(*shard_, counters);
  }
}

}  // namespace firmdb::sim
