#include "sim/runtime/client_process.h"

namespace firmdb::sim {

ClientProcess::ClientProcess(World& world, SiteId home, std::string role)
    : world_(world),
      process_(world.scheduler, world.random),
      endpoint_(world, process_, {home}, std::move(role)),
      core_(
          client::create_client_core({world.topology, home, world.random.draw_bits()}, endpoint_)) {
  endpoint_.set_max_version(get_build_versions().max);
  process_.start(*core_, [] { return std::uint64_t{0}; });
}

}  // namespace firmdb::sim
