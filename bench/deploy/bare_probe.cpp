#include "bench/deploy/bare_probe.h"

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/system_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/codec.h"
#include "config/network_config.h"
#include "net/clocks.h"
#include "storage/file.h"

namespace firmdb::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

constexpr std::size_t kParticipantCount = 3;
constexpr std::size_t kWitnessCount = 2;

enum class Step : std::uint8_t { kVotes, kWitness, kLogWrite, kMaxValue = kLogWrite };

struct Datagram {
  bool is_reply = false;
  Step step = Step::kVotes;
  std::uint32_t site_index = 0;
  std::uint32_t round = 0;
  /// What the link emulation would add to this round trip.
  Duration emulated_delay{};
};

struct Target {
  udp::endpoint endpoint;
  Duration emulated_delay{};
};

struct ProbedSite {
  SiteId site = 0;
  /// Nearest first.
  std::vector<Target> neighbors;
  std::vector<Target> replicas;
  /// The times of the replies, by round and Step.
  std::vector<std::array<std::vector<Duration>, 3>> replies;

  [[nodiscard]] std::size_t count_participants() const {
    return std::min(kParticipantCount, neighbors.size());
  }
};

/// The time at which `reply_count` of `replies` had arrived.
Duration find_quorum_time(std::vector<Duration>& replies, std::size_t reply_count) {
  std::ranges::sort(replies);
  if (reply_count == 0) {
    return {};
  }
  return replies.size() < reply_count ? kNoBareReply : replies[reply_count - 1];
}

}  // namespace

class BareProbe::Loop {
 public:
  Loop(const config::ClusterConfig& config, BareProbeOptions options)
      : options_(std::move(options)), log_(storage::File::open_direct(options_.log_file)) {
    block_.resize(storage::kBlockBytes, 0);
    log_.write_durably_at(0, block_);
    const udp::endpoint own_endpoint = resolve_host(options_.host);
    socket_.open(own_endpoint.protocol());
    socket_.bind(own_endpoint);
    for (const NodeId node : config.list_host_nodes(options_.host)) {
      if (node.replica == 0) {
        add_site(config, node.site);
      }
    }
    receive_datagram();
    schedule_round(std::max<std::int64_t>(
        0, ((net::read_wall_clock() - options_.start_time) / kBareRoundInterval) + 1));
    asio::post(network_thread_, [this] { context_.run(); });
  }
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() {
    stop_threads();
    std::error_code ignored;
    std::filesystem::remove(options_.log_file, ignored);
  }

  std::vector<BareRecord> finish_records() {
    stop_threads();
    std::vector<BareRecord> records;
    for (ProbedSite& site : sites_) {
      BareRecord& record = records.emplace_back(BareRecord{site.site});
      for (auto& [votes, witnesses, writes] : site.replies) {
        record.rounds.push_back(
            {find_quorum_time(votes, site.count_participants()),
             find_quorum_time(witnesses, std::min<std::size_t>(site.neighbors.size(), 1)),
             find_quorum_time(writes, (site.replicas.size() / 2) + 1)});
      }
    }
    return records;
  }

 private:
  void stop_threads() {
    context_.stop();
    network_thread_.join();
    disk_thread_.join();
  }

  udp::endpoint resolve_host(const std::string& host) {
    return *udp::resolver(context_).resolve(host, std::to_string(options_.port)).begin();
  }

  void add_site(const config::ClusterConfig& config, SiteId site) {
    const auto make_target = [&](const config::ReplicaConfig& replica) {
      Target target{resolve_host(replica.address.host)};
      if (const auto& network = config.network) {
        const SiteId location = config.sites[site].shards.front().front().location;
        const double rtt_ms = replica.location == location
                                  ? network->local_rtt_ms
                                  : network->rtt_ms[location][replica.location];
        target.emulated_delay = Duration(std::llround(rtt_ms * 1000));
      }
      return target;
    };
    ProbedSite& probed = sites_.emplace_back(ProbedSite{site});
    std::vector<SiteId> nearest = config::sort_sites_by_round_trip(config.sites[site].rtt_ms, site);
    nearest.resize(std::min(nearest.size(), std::max(options_.neighbor_count, kWitnessCount)));
    for (const SiteId neighbor : nearest) {
      probed.neighbors.push_back(make_target(config.sites[neighbor].shards.front().front()));
    }
    std::ranges::transform(config.sites[site].shards.front(), std::back_inserter(probed.replicas),
                           make_target);
    probed.replicas.front().emulated_delay = {};
    probed.replies.resize(options_.round_count);
  }

  [[nodiscard]] WallTime get_round_time(std::uint32_t round) const {
    return options_.start_time + (round * kBareRoundInterval);
  }

  void schedule_round(std::uint32_t round) {
    if (round < options_.round_count) {
      timer_.expires_at(get_round_time(round));
      timer_.async_wait([this, round](boost::system::error_code) {
        send_round(round);
        schedule_round(round + 1);
      });
    }
  }

  void send_round(std::uint32_t round) {
    for (std::uint32_t site_index = 0; site_index < sites_.size(); ++site_index) {
      const ProbedSite& site = sites_[site_index];
      const auto send_request = [&](Step step, const Target& target) {
        send_datagram({false, step, site_index, round, target.emulated_delay}, target.endpoint);
      };
      for (std::size_t index = 0; index < site.count_participants(); ++index) {
        const std::size_t neighbor = ((round * kParticipantCount) + index) % site.neighbors.size();
        send_request(Step::kVotes, site.neighbors[neighbor]);
      }
      for (std::size_t index = 0; index < std::min(kWitnessCount, site.neighbors.size()); ++index) {
        send_request(Step::kWitness, site.neighbors[index]);
      }
      for (const Target& replica : site.replicas) {
        send_request(Step::kLogWrite, replica);
      }
    }
  }

  // A datagram that cannot be sent counts as lost.
  void send_datagram(const Datagram& datagram, const udp::endpoint& destination) {
    boost::system::error_code ignored;
    socket_.send_to(asio::buffer(encode_bytes(datagram)), destination, 0, ignored);
  }

  void receive_datagram() {
    socket_.async_receive_from(
        asio::buffer(buffer_), sender_, [this](boost::system::error_code, std::size_t byte_count) {
          if (const auto datagram = decode_bytes<Datagram>({buffer_.data(), byte_count})) {
            handle_datagram(*datagram);
          }
          receive_datagram();
        });
  }

  void handle_datagram(Datagram datagram) {
    if (std::exchange(datagram.is_reply, true)) {
      if (datagram.site_index < sites_.size() && datagram.round < options_.round_count) {
        // From the scheduled time, so that a stall of the sender counts.
        sites_[datagram.site_index]
            .replies[datagram.round][static_cast<std::size_t>(datagram.step)]
            .push_back(net::read_wall_clock() - get_round_time(datagram.round) +
                       datagram.emulated_delay);
      }
    } else if (datagram.step == Step::kLogWrite) {
      waiting_writes_.emplace_back(datagram, sender_);
      start_write();
    } else {
      send_datagram(datagram, sender_);
    }
  }

  /// One write serves all requests that precede it, as a group commit does.
  void start_write() {
    if (waiting_writes_.empty() || std::exchange(is_writing_, true)) {
      return;
    }
    asio::post(disk_thread_, [this, writes = std::exchange(waiting_writes_, {})]() mutable {
      try {
        log_.write_durably_at(0, block_);
      } catch (const std::system_error&) {
        // The report counts the rounds without a reply.
        writes.clear();
      }
      asio::post(context_, [this, writes = std::move(writes)] {
        for (const auto& [reply, destination] : writes) {
          send_datagram(reply, destination);
        }
        is_writing_ = false;
        start_write();
      });
    });
  }

  const BareProbeOptions options_;
  const storage::File log_;
  storage::AlignedBuffer block_;
  asio::io_context context_;
  udp::socket socket_{context_};
  asio::system_timer timer_{context_};
  std::array<char, 64> buffer_{};
  udp::endpoint sender_;
  std::vector<ProbedSite> sites_;
  std::vector<std::pair<Datagram, udp::endpoint>> waiting_writes_;
  bool is_writing_ = false;
  asio::thread_pool network_thread_{1};
  asio::thread_pool disk_thread_{1};
};

BareProbe::BareProbe(const config::ClusterConfig& config, BareProbeOptions options)
    : loop_(std::make_unique<Loop>(config, std::move(options))) {}

BareProbe::~BareProbe() = default;

std::vector<BareRecord> BareProbe::finish_records() { return loop_->finish_records(); }

}  // namespace firmdb::bench
