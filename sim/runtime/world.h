// The state that all processes of one simulation share.
#pragma once

#include <map>

#include "base/engine_options.h"
#include "sim/runtime/links.h"
#include "sim/runtime/trace.h"

namespace firmdb::sim {

class Endpoint;

struct World {
  World(std::uint64_t seed, const LinkOptions& link_options, bool is_tracing)
      : random(seed), trace(scheduler, is_tracing), links(link_options, random) {}

  Random random;
  Scheduler scheduler;
  Trace trace;
  Links links;
  Topology topology;
  std::map<NodeId, Endpoint*> node_endpoints;
  /// If set, called for each message sent. It runs inside the sender, so it may only schedule.
  std::function<void(const Host& sender, ByteView message)> send_observer;
};

}  // namespace firmdb::sim
