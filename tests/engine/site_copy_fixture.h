// Copies the disks of a whole site, and starts it from such copies.
#pragma once

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {

using SiteCopy = std::vector<std::pair<Node*, DiskImage>>;

class SiteCopyTest : public EngineTest {
 public:
  using EngineTest::EngineTest;

  SiteCopy copy_site(SiteId site) {
    SiteCopy copy;
    for (Node* node : cluster.list_replicas(site)) {
      copy.emplace_back(node, node->get_disk().get_image());
    }
    return copy;
  }

  void restore_site(const SiteCopy& copy) {
    for (const auto& [node, image] : copy) {
      faults.replace_disk(*node, image, 10ms);
    }
  }
};

}  // namespace firmdb::sim
