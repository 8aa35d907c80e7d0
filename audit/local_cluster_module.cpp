// Python binding of launcher::LocalCluster. firmdb_local_cluster.pyi has the signatures.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>

#include "launcher/local_cluster.h"
#include "net/link_emulation.h"

namespace firmdb::audit {
namespace {

namespace py = pybind11;
using launcher::LocalCluster;
using launcher::NodeProcesses;
using net::LinkEmulation;

std::unique_ptr<LocalCluster> create_cluster(const std::string& cluster_file,
                                             const std::string& executable, bool use_free_ports) {
  config::ClusterConfig config = config::load_cluster_config(cluster_file);
  for (const NodeId node : config.list_nodes()) {
    config::Address& address = config.get_replica(node).address;
    address.port = use_free_ports ? 0 : address.port;
  }
  return std::make_unique<LocalCluster>(
      launcher::LocalClusterOptions{cluster_file, std::move(config), executable});
}

/// Lists a replica of `sibling`'s shard at a free port, in the first removed entry or a new one.
NodeId list_replica(LocalCluster& cluster, NodeId sibling, SiteId location) {
  config::ClusterConfig config = cluster.get_config();
  config::ShardConfig& replicas = config.sites.at(sibling.site).shards.at(sibling.shard_index);
  const auto index = static_cast<ReplicaIndex>(
      std::ranges::find_if(replicas, &config::ReplicaConfig::is_removed) - replicas.begin());
  replicas.resize(std::max<std::size_t>(replicas.size(), index + 1U));
  replicas[index] = {.location = location};
  cluster.update_config(std::move(config));
  return make_node_id(sibling.get_shard(), index);
}

void unlist_replica(LocalCluster& cluster, NodeId node) {
  config::ClusterConfig config = cluster.get_config();
  config.get_replica(node).is_removed = true;
  cluster.update_config(std::move(config));
}

void bind_fault_controls(py::module_& module) {
  py::class_<launcher::NodeExit>(module, "NodeExit")
      .def_readonly("description", &launcher::NodeExit::description);
  py::class_<NodeProcesses>(module, "NodeProcesses")
      .def("pause_node", &NodeProcesses::pause_node)
      .def("resume_node", &NodeProcesses::resume_node)
      .def("kill_nodes", &NodeProcesses::kill_nodes)
      .def("stop_nodes", &NodeProcesses::stop_nodes)
      .def("start_node", &NodeProcesses::start_node)
      .def("collect_exits", &NodeProcesses::collect_exits);
  py::class_<LinkEmulation, std::shared_ptr<LinkEmulation>>(module, "LinkEmulation")
      .def("set_partitioned", &LinkEmulation::set_partitioned)
      .def("set_loss_ratio",
           [](LinkEmulation& emulation, SiteId first, SiteId second, std::optional<double> ratio) {
             emulation.set_degradation(first, second, {.loss_ratio = ratio});
           })
      .def("set_clock_offset", [](LinkEmulation& emulation, NodeId node, std::int64_t offset_ms) {
        emulation.set_clock_offset(node, std::chrono::milliseconds(offset_ms));
      });
}

void bind_cluster(py::module_& module) {
  py::class_<LocalCluster>(module, "LocalCluster")
      .def(py::init(&create_cluster))
      .def("start_nodes", &LocalCluster::start_nodes)
      .def("wait_until_ready", [](LocalCluster& cluster) { cluster.wait_until_ready(); })
      .def("find_leader", &LocalCluster::find_leader, py::arg("site"), py::arg("shard_index") = 0)
      .def("list_replica", &list_replica)
      .def("unlist_replica", &unlist_replica)
      .def("get_processes", &LocalCluster::get_processes,
           py::return_value_policy::reference_internal)
      .def("list_nodes",
           [](const LocalCluster& cluster) { return cluster.get_config().list_nodes(); })
      .def("get_location",
           [](const LocalCluster& cluster, NodeId node) {
             return cluster.get_config().get_replica(node).location;
           })
      .def("open_emulation", [](const LocalCluster& cluster) {
        return LinkEmulation::open_file(cluster.get_config().get_emulation_file());
      });
}

}  // namespace

PYBIND11_MODULE(firmdb_local_cluster, module) {
  py::class_<NodeId>(module, "NodeId")
      .def_readonly("site", &NodeId::site)
      .def_readonly("shard_index", &NodeId::shard_index)
      .def_readonly("replica", &NodeId::replica);
  bind_fault_controls(module);
  bind_cluster(module);
}

}  // namespace firmdb::audit
