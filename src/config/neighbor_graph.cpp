#include "config/neighbor_graph.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/biconnected_components.hpp>

#include <algorithm>
#include <set>

namespace firmdb::config {

// Without any one site, the ring of successors is a path. Each of its steps is then either an edge,
// or within a biconnected component, which stays connected.
void connect_neighbor_graph(std::vector<std::vector<SiteId>>& neighbors) {
  using Graph = boost::adjacency_list<boost::setS, boost::vecS, boost::undirectedS,
                                      boost::no_property, std::size_t>;
  const auto site_count = static_cast<SiteId>(neighbors.size());
  if (site_count < 2) {
    return;
  }
  Graph graph(site_count);
  for (SiteId site = 0; site < site_count; ++site) {
    for (const SiteId neighbor : neighbors[site]) {
      boost::add_edge(site, neighbor, graph);
    }
  }
  boost::biconnected_components(graph, boost::get(boost::edge_bundle, graph));
  std::vector<std::set<std::size_t>> site_components(site_count);
  for (const auto edge : boost::make_iterator_range(boost::edges(graph))) {
    site_components[boost::source(edge, graph)].insert(graph[edge]);
    site_components[boost::target(edge, graph)].insert(graph[edge]);
  }
  for (SiteId site = 0; site < site_count; ++site) {
    const auto successor = static_cast<SiteId>((site + 1) % site_count);
    if (std::ranges::none_of(site_components[site], [&](std::size_t component) {
          return site_components[successor].contains(component);
        })) {
      neighbors[site].push_back(successor);
    }
  }
}

}  // namespace firmdb::config
