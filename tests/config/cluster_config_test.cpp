#include "config/cluster_config.h"

#include <gmock/gmock.h>

#include <set>

namespace firmdb::config {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;
using ::testing::ThrowsMessage;

constexpr std::string_view kFullFile = R"(
name = "larkspur"
credentials_directory = "../keys"
data_directory = '/var/lib/a "b"'
[engine]
max_clock_error_ms = 0.5
use_intents = false
scheduling_policy = "FIFO"
[replication]
checkpoint_log_bytes = 65_536
[process]
time_slice_ms = 1
[[sites]]
replicas = ["A.example:7000", { address = "[::1]:7001", location = 2 }, "d:7002"]
neighbors = [2, 1]
[[sites]]
replicas = ["b:7000"]
rtt_ms = [9, 0]
[[sites]]
id = 2
replicas = ["c:7000"]
rtt_ms = [4, 4.5, 0]
)";

ClusterConfig parse_text(std::string_view text) {
  return parse_cluster_config(text, "/etc/firmdb/cluster.toml");
}

void expect_full_file_values(const ClusterConfig& config) {
  EXPECT_EQ(config.name, "larkspur");
  EXPECT_EQ(config.credentials_directory, "/etc/keys");
  EXPECT_EQ(config.get_node_directory({0, 2}), "/var/lib/a \"b\"/node-0.2");
  EXPECT_EQ(config.replication.max_clock_error, Duration(500));
  EXPECT_FALSE(config.engine.use_intents);
  EXPECT_EQ(config.engine.scheduling_policy, SchedulingPolicy::kFifo);
  EXPECT_EQ(config.replication.checkpoint_log_bytes, 65'536U);
  EXPECT_EQ(config.process.time_slice, Duration(1000));
  EXPECT_EQ(config.get_replica({0, 0}).address, (Address{"a.example", 7000}));
  EXPECT_EQ(config.get_replica({0, 1}).address, (Address{"::1", 7001}));
  EXPECT_EQ(config.get_replica({0, 2}).address, (Address{"d", 7002}));

  const Topology topology = derive_topology(config);
  EXPECT_THAT(topology[ShardId{0}].replica_locations, ElementsAre(0, 2, 0));
  EXPECT_THAT(topology[ShardId{0}].neighbors, ElementsAre(ShardId{2}, ShardId{1}));
  EXPECT_THAT(topology[ShardId{1}].neighbors, ElementsAre(ShardId{2}, ShardId{0}));
  EXPECT_THAT(topology[ShardId{2}].neighbors, ElementsAre(ShardId{0}, ShardId{1}));
}

TEST(ClusterConfigTest, ReadsEveryKindOfKey) { expect_full_file_values(parse_text(kFullFile)); }

TEST(ClusterConfigTest, FormattingPreservesEveryValue) {
  expect_full_file_values(parse_text(format_cluster_config(parse_text(kFullFile))));
}

TEST(ClusterConfigTest, ControlSiteSpansThreeCentersAndIsUnique) {
  ClusterConfig config = make_local_config({.site_count = 3, .first_port = 9000});
  append_control_site(config);
  config = parse_text(format_cluster_config(config));
  const Topology topology = derive_topology(config);
  EXPECT_FALSE(topology[ShardId{2}].is_control);
  EXPECT_TRUE(topology[ShardId{3}].is_control);
  EXPECT_THAT(topology[ShardId{3}].replica_locations, ElementsAre(0, 1, 2));
  EXPECT_EQ(config.get_replica({3, 2}).address.port, 9011);
  append_control_site(config);
  EXPECT_THAT([&] { parse_text(format_cluster_config(config)); },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("only one site")));
}

TEST(ClusterConfigTest, NearestSitesPlacementBreaksTiesToTheLowerIndex) {
  const ClusterConfig config = parse_text(R"(
      local = { sites = 12, replicas = 5, placement = "nearest_sites", first_port = 9000 }
      [network]
      rtt_grid = { columns = 4, base_ms = 2, column_ms = 2.6, row_ms = 2.6 }
      loss_ratio = 0.00001)");
  EXPECT_THAT(derive_topology(config)[ShardId{5}].replica_locations, ElementsAre(5, 1, 4, 6, 9));
  EXPECT_EQ(config.get_replica({11, 4}).address, (Address{"127.0.0.1", 9059}));
  EXPECT_DOUBLE_EQ(config.network->rtt_ms[0][11], 15);
  EXPECT_EQ(parse_text(format_cluster_config(config)).network, config.network);
}

TEST(ClusterConfigTest, NeighborCountDoesNotGrowWithTheCluster) {
  EXPECT_THAT(derive_topology(make_local_config({16}))[ShardId{3}].neighbors, SizeIs(15));
  EXPECT_THAT(
      derive_topology(make_local_config({96}))[ShardId{50}].neighbors,
      ElementsAre(ShardId{49}, ShardId{51}, ShardId{48}, ShardId{52}, ShardId{47}, ShardId{53},
                  ShardId{46}, ShardId{54}, ShardId{45}, ShardId{55}, ShardId{44}, ShardId{56}));
}

TEST(ClusterConfigTest, NeighborsConnectAllSitesWithAnyOneDown) {
  ClusterConfig config = make_local_config({8});
  // Two triangles that share site 2, and a third one apart.
  const std::vector<std::vector<SiteId>> lists{{1, 2}, {0, 2}, {0, 1}, {2, 4},
                                               {2, 3}, {6, 7}, {5, 7}, {5, 6}};
  for (std::size_t site = 0; site < lists.size(); ++site) {
    config.sites[site].neighbors = lists[site];
  }
  const Topology topology = derive_topology(config);
  for (SiteId lost_site = 0; lost_site < 8; ++lost_site) {
    std::set<SiteId> reached{static_cast<SiteId>((lost_site + 1) % 8)};
    for (int step = 0; step < 64; ++step) {
      const auto site = static_cast<SiteId>(step % 8);
      for (const ShardId shard : topology[get_first_shard(site)].neighbors) {
        const SiteId neighbor = get_site(shard);
        if (site != lost_site && neighbor != lost_site &&
            (reached.contains(site) || reached.contains(neighbor))) {
          reached.insert({site, neighbor});
        }
      }
    }
    EXPECT_THAT(reached, SizeIs(7)) << lost_site;
  }
}

TEST(ClusterConfigTest, SiteWithSeveralShards) {
  const ClusterConfig config = parse_text(
      "[[sites]]\nreplicas = ['a:1']\n[[sites]]\n"
      "shards = [['b:1'], ['b:2', 'c:2', {address = 'a:2', location = 0}]]");
  const ShardId second_shard = make_shard_id(1, 1);
  for (const ClusterConfig& parsed : {config, parse_text(format_cluster_config(config))}) {
    EXPECT_THAT(parsed.list_nodes(), SizeIs(5));
    EXPECT_TRUE(std::ranges::is_sorted(parsed.list_nodes()));
    EXPECT_EQ(parsed.get_replica(parse_node("1-1.2").value()).address, (Address{"a", 2}));
    const Topology topology = derive_topology(parsed);
    EXPECT_THAT(topology[ShardId{0}].neighbors, ElementsAre(ShardId{1}, second_shard));
    EXPECT_THAT(topology[second_shard].neighbors, ElementsAre(ShardId{0}));
    EXPECT_THAT(topology[second_shard].replica_locations, ElementsAre(1, 1, 0));
  }
  EXPECT_EQ(config.get_node_directory({1, 2, 1}).filename(), "node-1-1.2");
}

TEST(ClusterConfigTest, ShardCountIsFixed) {
  const ClusterConfig config = parse_text("[local]\nsites = 3\nshards = [1, 4]");
  EXPECT_THAT(config.list_shards(), SizeIs(6));
  EXPECT_THAT(find_forbidden_change(config, parse_text("local.sites = 3")).value_or(""),
              HasSubstr("the shard count of site 1 cannot change from 4 to 1"));
}

TEST(ClusterConfigTest, ParsesShardCounts) {
  EXPECT_THAT(parse_shard_counts("2=8, 0=2", 3), ElementsAre(2, 1, 8));
  for (const char* text : {"3=2", "0=0", "0=17", "4", "0=2=2", "a=b"}) {
    EXPECT_THROW(parse_shard_counts(text, 3), ConfigError) << text;
  }
}

TEST(ClusterConfigTest, HostDefaultsToLoopback) {
  EXPECT_EQ(parse_text("[[sites]]\nreplicas = [':7002']").get_replica({}).address,
            (Address{"127.0.0.1", 7002}));
}

TEST(ClusterConfigTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_THAT(parse_text("\xEF\xBB\xBF[local]\r\n\r\nsites = 2\r\n").list_nodes(), SizeIs(6));
}

TEST(ClusterConfigTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", ":1: missing key sites"},
      {"[[sites]]\nshards = []", "sites[0].shards must have 1 to 16 shards, not 0"},
      {"[[sites]]\nshards = [['removed']]", "shards[0] must have at least one address"},
      {"[[sites]]\nreplicas = [':1', ':2', ':3', ':4', ':5', ':6', ':7', ':8', ':9']",
       "at most 8 entries"},
      {"[[sites]]\nreplicas = ['a:1']\nshards = [['a:2']]", "cannot be combined with replicas"},
      {"[local]\nsites = 1\nshards = [2, 2]", "has more elements than the 1 sites"},
      {"[[sites]]\nreplicas = [':1', 'a:1', '[::1]:1']", "replicas[2] mixes IPv4 and IPv6"},
      {"# '\na.b.c.d.e.f.g.h.i.'j,'.k.l.m.n.o.p.q.r = 1", ":2: a key has more than 16 dots"},
      {"x = '''it's''''\na.b.c.d.e.f.g.h.i.j.k.l.m.n.o.p.q.r = 1", ":2: a key has more than 16"},
      {"[local\n", "cluster.toml:1: "},
      {"\n[locale]\nsites = 1", ":2: unknown key locale; did you mean local?"},
      {"[local]\nsite = 1", ":2: missing key local.sites; is local.site a misspelling"},
      {"[local]\nsites = 1\nReplicas = 3",
       ":3: unknown key local.Replicas; did you mean replicas?"},
      {"[local]\nsites = 1\ncolor = 3",
       "the keys are sites, replicas, placement, shards, first_port"},
      {"[local]\nsites = '3'", ":2: local.sites must be an integer from 1 to 4096, not '3'"},
      {"[local]\nsites = 1\nreplicas = 2", ":3: local.replicas must specify 1, 3 or 5 replicas"},
      {"local = { sites = 2, placement = 'nearest_sites' }", "requires at least 3 sites"},
      {"local = { sites = 2, first_port = 65531 }", "from 1 to 65530"},
      {"[engine]\nmax_clock_error = 2", "did you mean max_clock_error_ms?"},
      {"[engine]\nmax_clock_error_ms = nan", ":2: engine.max_clock_error_ms must be a number"},
      {"[replication]\nheartbeat_interval_ms = 400", "must be less than min_election_timeout_ms"},
      {"[replication]\nmax_election_timeout_ms = 1", "must be greater than min_election_timeout"},
      {"[sites]\nreplicas = ['a:1']", ":1: sites must be an array, not a table"},
      {"[[sites]]\nreplicas = ['a']", ":2: sites[0].replicas[0] must be \"host:port\""},
      {"[[sites]]\nreplicas = ['0.0.0.0:1']", "that peers can reach"},
      {"[[sites]]\nreplicas = ['a:1', 'b:1',\n'A:1']", ":3: sites[0].replicas[2] repeats"},
      {"[[sites]]\nreplicas = [{ address = 'a:1', location = 1 }]", "from 0 to 0, not 1"},
      {"[[sites]]\nreplicas = ['a:1']\nneighbors = [0]", "the site itself"},
      {"[[sites]]\nid = 1\n[[sites]]\nid = 0", ":2: sites[0].id must be 0"},
      {"local.sites = 1\n[[sites]]", "cannot be combined with [[sites]]"},
      {"local.sites = 2\nnetwork.rtt_ms = [[0, 1]]", "must have 2 elements, not 1"},
      {"local.sites = 2\nnetwork.rtt_ms = [[0, 1], [2, 0]]", "network.rtt_ms[1][0] is 2, but"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_text(test_case.first); },
                ThrowsMessage<ConfigError>(HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace firmdb::config
