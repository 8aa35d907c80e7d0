// Sends messages to other sites' leaders, and tracks who leads them, how far away they are and
// whether they respond. Its traffic depends on the sites in use, not on the cluster's size.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "base/codec.h"
#include "site/deduplication_key.h"
#include "site/hedge_budget.h"
#include "site/history_tracker.h"
#include "site/messages.h"
#include "site/node_context.h"
#include "site/path_delay.h"

namespace firmdb::site {

/// The part of kAnswerGrace that a failover may take. The rest is for the answer.
inline constexpr Duration kFailoverGrace = kAnswerGrace - std::chrono::milliseconds(5);

struct ShardEvent {
  ShardId shard{};
  /// False: the site fell silent. True: it has a new leader or responds again, and may have missed
  /// any earlier message.
  bool is_reachable = false;
  /// The latest term of the site that this node knows.
  state::Term term{};
};

class SiteRouter {
 public:
  /// `node` must outlive the router.
  explicit SiteRouter(NodeContext& node) : node_(node) { adopt_topology(); }

  /// Call after `node.topology` changes.
  void adopt_topology();
  /// `table` is part of the applied state, and must stay valid until the next call.
  void set_incarnations(const state::IncarnationTable& table) { incarnations_ = &table; }
  /// The same for `recovery`. Call it again when its fences change.
  void adopt_fences(const state::RecoveryState& recovery);
  [[nodiscard]] state::PeerIdentity get_identity(ShardId shard) const {
    return state::make_identity(get_incarnation(shard), recovery_->get_generation(shard));
  }
  /// True if `shard` is fenced, and the applied log has no point of its successor.
  [[nodiscard]] bool is_successor_unheard(ShardId shard) const {
    return recovery_->get_generation(shard) != 0 && !histories_.has_logged_point(shard);
  }
  HistoryTracker& get_histories() { return histories_; }
  /// `term` is the term that this node leads, or 0.
  void set_own_term(state::Term term);

  /// With `is_for_all_replicas`, the followers get the message too and keep it for their next
  /// leader. That applies only within the HedgeBudget, and `options.is_redundant` within the
  /// redundancy budget. A message of kCompletionPriority is also relayed through other sites if the
  /// link may be cut.
  template <typename Body>
  void send_message(ShardId shard, Body&& body, const SendOptions& options,
                    bool is_for_all_replicas = false) {
    route_message(shard, std::forward<Body>(body), options, is_for_all_replicas,
                  options.priority == kCompletionPriority);
  }
  /// The same, but the message is relayed at any priority.
  template <typename Body>
  void send_completion(ShardId shard, Body&& body, const SendOptions& options,
                       bool is_for_all_replicas) {
    route_message(shard, std::forward<Body>(body), options, is_for_all_replicas, true);
  }

  /// Unlike send_message(), this keeps no contact alive.
  template <typename Body>
  void send_to_contacts(const Body& body, const SendOptions& options) {
    for (const ShardId shard : contacts_) {
      encode_envelope(shard, body);
      transmit_envelope(shard, options, false);
    }
  }

  /// Half of the redundancy budget is reserved for the top class.
  [[nodiscard]] bool has_spare_redundancy() const {
    return 2 * redundant_count_ < node_.policy.redundancy_budget;
  }
  /// Sends `body` to another site only through third sites, although the link seems to work.
  template <typename Body>
  void relay_message(ShardId shard, const Body& body, Priority priority = kCompletionPriority,
                     std::uint64_t deduplication_key = kContentKey) {
    if (may_send<Body>(shard)) {
      encode_envelope(shard, body);
      relay_envelope(shard, priority, qualify_key(deduplication_key));
    }
  }
  /// True if the HedgeBudget allows another relay because a peer has missed a message.
  bool consume_relay_budget();
  /// Sends a heartbeat with only an echo to every replica of `shard`.
  void send_echo(ShardId shard, HeartbeatKind kind);
  /// Forwards `relayed`, or returns its envelope if that is a new one for this site.
  std::optional<Envelope> handle_relayed(NodeId sender, const Relayed& relayed);

  /// Relays the recent messages near their deadlines whose link has since fallen silent. A leader
  /// calls it at the end of each poll. Returns when to call it again.
  MonotonicTime poll_relays();
  /// True if a message to `shard` is relayed, because its link may be cut.
  [[nodiscard]] bool needs_relay(ShardId shard, bool is_near_deadline) const;

  /// The messages that this site sent to itself. The caller consumes them.
  std::vector<Message>& get_local_messages() { return local_messages_; }

  /// Reopens the sessions with the replicas of `shard`, which a failover may need at any time.
  void on_session_closed(ShardId shard);
  /// Returns false if `envelope` names another incarnation of a site or comes from a history that
  /// lacks a known point, and so must have no effect.
  bool accept_envelope(ShardId sender, const Envelope& envelope);
  /// One more than the highest site that is known to have run. An outdated topology has fewer.
  [[nodiscard]] std::uint16_t get_started_site_count() const {
    const std::size_t logged_count = incarnations_ != nullptr ? incarnations_->by_shard.size() : 0;
    return std::max(static_cast<std::uint16_t>(logged_count), heard_site_count_);
  }
  /// Notes a message from a replica of a known site. Returns true if a leader should handle it.
  bool observe_envelope(NodeId sender, const Envelope& envelope);
  /// When to call send_heartbeats(). A higher admission level is announced at once.
  [[nodiscard]] MonotonicTime get_heartbeat_time() const {
    return node_.policy.remote_level > announced_level_ ? node_.now.monotonic : next_heartbeat_at_;
  }
  /// Sends the due heartbeats, with the site-wide fields of `own`. Returns when to call it again.
  MonotonicTime send_heartbeats(Heartbeat own);
  std::vector<ShardEvent> take_events() { return std::exchange(events_, {}); }

  [[nodiscard]] Duration get_round_trip(ShardId shard) const;
  /// The round trip without stalls, and without queueing that has not lasted for four heartbeats.
  [[nodiscard]] Duration get_min_round_trip(ShardId shard) const;
  /// The same between `first` and `second`, as `first` reports it; 0 if it does not.
  [[nodiscard]] Duration get_reported_round_trip(ShardId first, ShardId second) const;
  /// Between two witnesses: at most the path through this site, and less if `first` reports that.
  [[nodiscard]] Duration get_witness_round_trip(ShardId first, ShardId second) const;
  /// The round trip to `shard` through the slowest relay that a message uses if their link is cut.
  /// It is at least get_min_round_trip().
  [[nodiscard]] Duration get_relayed_round_trip(ShardId shard) const;
  /// The same between the two sites of get_witnesses(); 0 unless one reports their link silent.
  [[nodiscard]] Duration get_relayed_witness_round_trip() const {
    return relayed_witness_round_trip_;
  }
  /// The longest round trip between two replicas of `shard`; 0 if they share one location.
  [[nodiscard]] Duration get_replica_round_trip(ShardId shard) const;
  /// From the failure of the leader of `shard` until its successor serves; 0 with one replica.
  [[nodiscard]] Duration get_failover_time(ShardId shard) const;
  /// True if a new leader of `shard` could be too late to ask for a decision with this `deadline`.
  [[nodiscard]] bool is_deadline_near(ShardId shard, WallTime deadline) const {
    return peers_.contains(shard) && deadline < node_.now.wall + peers_[shard].inquiry_lead;
  }
  [[nodiscard]] bool is_reachable(ShardId shard) const;
  /// True if a site is unreachable from this node, but not from all of its contacts.
  [[nodiscard]] bool has_cut_link() const;
  /// The sites with which this one exchanges heartbeats.
  [[nodiscard]] const std::vector<ShardId>& get_contacts() const { return contacts_; }
  /// Makes `shard` a contact. Returns false if it has not responded yet, so that a message to it
  /// may first need a handshake.
  bool prepare_contact(ShardId shard);
  /// The same for a site that only recovery needs. It costs one heartbeat a second instead of 50,
  /// but the site's silence means nothing.
  bool prepare_standby_contact(ShardId shard);
  /// If false, a message to `shard` may go to a former leader.
  [[nodiscard]] bool has_heard_recently(ShardId shard) const;
  /// True if a leader of the current generation of `shard` has responded, and still does.
  [[nodiscard]] bool is_leader_heard(ShardId shard) const {
    return has_heard_recently(shard) && is_reachable(shard) && peers_[shard].term != state::Term{};
  }
  /// The unexplained silence at which has_heard_recently() becomes false.
  static constexpr Duration kMaxLiveSilence = std::chrono::milliseconds(25);
  /// The time since the last message from the leader of `shard`.
  [[nodiscard]] Duration get_silence(ShardId shard) const;
  /// The length of the recurring stalls of that leader or of this one. `shard` is in the topology.
  [[nodiscard]] Duration get_stall_allowance(ShardId shard) const;
  /// The part of get_silence() beyond get_stall_allowance().
  [[nodiscard]] Duration get_unexplained_silence(ShardId shard) const;
  /// How long an unreachable site has been silent; 0 for a reachable one.
  [[nodiscard]] Duration get_outage(ShardId shard) const;
  /// The lowest criticality that both `shard` and the link to it serve promptly.
  [[nodiscard]] sched::AdmissionLevel get_admission_level(ShardId shard) const {
    return std::max(peers_[shard].admission_level, peers_[shard].link_level);
  }
  /// The same for the link alone.
  [[nodiscard]] sched::AdmissionLevel get_link_level(ShardId shard) const {
    return node_.topology.contains(shard) ? peers_[shard].link_level : 0;
  }
  /// Call it in each poll, because a flood can overfill a link between two heartbeats.
  void update_link_levels();
  [[nodiscard]] sched::AdmissionLevel get_max_admission_level() const;
  /// The two nearest neighbors, or other contacts in place of unreachable ones; none if this shard
  /// survives losing any one site.
  [[nodiscard]] const state::ShardList& get_witnesses() const { return witnesses_; }
  void describe_peers(protocol::StatusReply& status) const;

 private:
  /// A message near its deadline that has been sent only on the direct link.
  struct UnrelayedMessage {
    ShardId destination{};
    MonotonicTime sent_at;
    Priority priority = 0;
    std::uint64_t deduplication_key = 0;
    bool was_sent_to_followers = false;
    Bytes envelope;
  };

  /// The listed replicas stand in for unknown ones.
  [[nodiscard]] ReplicaSet get_voters(ShardId shard) const;

  struct Peer {
    state::Term term{};
    ReplicaIndex leader = 0;
    bool is_contact = false;
    /// Its leader has been heard, but never directly.
    bool is_known_only_by_relay = false;
    bool is_reachable = true;
    sched::AdmissionLevel admission_level = 0;
    sched::AdmissionLevel link_level = 0;
    Duration round_trip{};
    PathDelay path_delay;
    std::optional<Duration> replica_round_trip;
    /// Empty until its leader has sent a heartbeat.
    ReplicaSet voters;
    Duration relayed_round_trip{};
    /// These four are from its latest heartbeat.
    Duration recurring_stall_time{};
    std::vector<PartnerRoundTrip> round_trips;
    std::optional<ShardId> recovery_partner;
    std::optional<PartnerRoundTrip> partner_round_trip;
    /// For is_deadline_near().
    Duration inquiry_lead = kFailoverGrace;
    /// A contact is active while this site needs its heartbeats, or it has requested this site's.
    MonotonicTime needed_until;
    MonotonicTime requested_until;
    /// Otherwise it is on standby while either needs the sessions.
    MonotonicTime sessions_needed_until;
    MonotonicTime sessions_requested_until;
    MonotonicTime last_standby_at;
    MonotonicTime last_heard_at;
    /// Of each replica, whether it leads or not.
    std::array<MonotonicTime, kMaxReplicaCount> replica_heard_at{};
    /// When messages last passed in both directions.
    MonotonicTime last_exchange_at;
    MonotonicTime next_probe_at;
    MonotonicTime next_silence_report_at;
    /// For how long it has not heard this site, if that suggests a cut link; otherwise 0.
    Duration reported_silence{};
    /// From its latest heartbeat.
    state::ShardList silent_shards;
    /// Since when the site's clock has differed from this site's by more than their error bounds.
    std::optional<MonotonicTime> clock_wrong_since;
    Duration clock_offset{};
  };

  /// The source, its term and Relayed::sequence.
  using RelayedId = std::tuple<ShardId, state::Term, std::uint64_t>;

  [[nodiscard]] state::Incarnation get_incarnation(ShardId shard) const {
    return incarnations_ != nullptr ? incarnations_->get_incarnation(shard) : 0;
  }

  /// Invariant: no successor accepts a proposal that its recovery may abort.
  template <typename Body>
  [[nodiscard]] bool may_send(ShardId shard) const {
    return peers_.contains(shard) &&
           !(std::is_same_v<Body, BallotMessage> && is_successor_unheard(shard));
  }

  bool check_incarnations(ShardId sender, const Envelope& envelope);
  /// For a site with kUpgradedIncarnation: from which site on none has had data of format 2.
  [[nodiscard]] std::optional<ShardId> find_first_added_site() const;
  [[nodiscard]] state::HistoryPoint make_echo(ShardId shard) const;

  template <typename Body>
  [[nodiscard]] state::IncarnationRecords list_other_incarnations(ShardId receiver,
                                                                  const Body& body) const {
    state::IncarnationRecords records;
    const auto add_shard = [&](ShardId shard) {
      if (shard != node_.id.get_shard() && shard != receiver && get_incarnation(shard) != 0) {
        records.push_back({shard, get_incarnation(shard)});
      }
    };
    // A receiver that has sent an echo has compared the incarnation of site 0 before.
    if (std::is_same_v<Body, Heartbeat> || !histories_.has_echo(receiver)) {
      add_shard(ShardId{0});
    }
    if constexpr (std::is_same_v<Body, Heartbeat>) {
      if (const std::optional<ShardId> shard = find_first_added_site()) [[unlikely]] {
        records.push_back({*shard, 0});
      }
    }
    // A witness may store a block without any message from its home.
    if constexpr (std::is_same_v<Body, Recover>) {
      add_shard(body.header.id.home);
    } else if constexpr (std::is_same_v<Body, BallotMessage>) {
      add_shard(body.request.block.home);
    }
    return records;
  }

  template <typename Body>
  void encode_envelope(ShardId receiver, const Body& body) {
    envelope_.clear();
    encode_to(envelope_, Channel::kSite);
    encode_to(envelope_, own_term_);
    encode_to(envelope_, get_identity(node_.id.get_shard()));
    encode_to(envelope_, get_identity(receiver));
    encode_to(envelope_, list_other_incarnations(receiver, body));
    encode_to(envelope_, histories_.get_own_point());
    encode_to(envelope_, histories_.list_ancestors(receiver));
    encode_to(envelope_, get_started_site_count());
    encode_to(envelope_, node_.topology.get_shard_count(get_site(receiver)));
    body_offset_ = envelope_.size();
    encode_alternative<Message>(envelope_, body);
  }

  template <typename Body>
  void route_message(ShardId shard, Body&& body, const SendOptions& options,
                     bool is_for_all_replicas, bool is_completion) {
    if (shard == node_.id.get_shard()) {
      local_messages_.emplace_back(std::forward<Body>(body));
    } else if (may_send<std::remove_cvref_t<Body>>(shard)) {
      encode_envelope(shard, body);
      send_envelope(shard, options, is_for_all_replicas, is_completion);
    }
  }

  /// Returns the transport's key for `envelope_`, whose header differs between copies.
  [[nodiscard]] std::uint64_t qualify_key(std::uint64_t deduplication_key) const;
  void transmit_envelope(ShardId shard, const SendOptions& options, bool is_for_all_replicas);
  void send_envelope(ShardId shard, SendOptions options, bool is_for_all_replicas,
                     bool is_completion);
  /// The contact is active for at least `active_time`, and then on standby.
  void mark_needed(ShardId shard, Duration active_time);
  void add_contact(ShardId shard);
  /// Returns false unless `sender` leads the latest known term of its site.
  bool observe_term(NodeId sender, state::Term term);
  bool observe_heartbeat(ShardId shard, const Heartbeat& heartbeat);
  void update_reachability(ShardId shard);
  void update_link_level(ShardId shard);
  void send_heartbeat(ShardId shard, Heartbeat& own);
  [[nodiscard]] std::optional<ShardId> find_recovery_partner(ShardId shard) const;
  void select_witnesses();

  // site_router_relay.cpp
  /// The longer unexplained silence of the two directions of the link to `shard`.
  [[nodiscard]] Duration get_link_silence(ShardId shard) const;
  [[nodiscard]] bool lacks_direct_link(ShardId shard) const;
  /// Copies and relays `envelope_`, which is near its deadline, or keeps it for poll_relays().
  void hedge_envelope(ShardId shard, const SendOptions& options, bool is_completion);
  /// True if the HedgeBudget allows the relays and the missing follower copies of one message.
  bool try_pay_for_hedges(ShardId shard, bool was_sent_to_followers);
  /// Sends `envelope_` to the replicas of `shard` that do not lead.
  void copy_to_followers(ShardId shard, const SendOptions& options);
  void schedule_relay_check(ShardId shard);
  /// Returns the `silence` that `shard` reports, or 0 if a stall of this node explains it.
  Duration exclude_own_stall(ShardId shard, Duration silence);
  void detect_own_stall();
  [[nodiscard]] state::ShardList list_silent_shards() const;
  [[nodiscard]] std::vector<PartnerRoundTrip> list_round_trips() const;
  void update_relayed_round_trips(const Heartbeat& own);
  [[nodiscard]] state::ShardList select_relays(ShardId destination) const;
  /// Overwrites `envelope_`.
  void relay_envelope(ShardId destination, Priority priority, std::uint64_t deduplication_key);
  /// Fills in the other fields of `relayed`, and sends `envelope_` in it.
  void send_to_relays(const state::ShardList& relays, ShardId destination, Relayed relayed);
  void forward_relayed(const Relayed& relayed);

  static constinit const state::RecoveryState kNoRecovery;

  NodeContext& node_;
  const state::IncarnationTable* incarnations_ = nullptr;
  const state::RecoveryState* recovery_ = &kNoRecovery;
  /// Those of the last adopt_fences().
  absl::btree_map<ShardId, state::Generation> generations_;
  /// When check_incarnations() last found a conflict, by sender and the site that it concerns.
  absl::btree_map<std::pair<ShardId, ShardId>, MonotonicTime> conflict_times_;
  /// When a sender last had another shard count for this site.
  absl::btree_map<ShardId, MonotonicTime> layout_conflict_times_;
  HistoryTracker histories_;
  std::uint16_t heard_site_count_ = 0;
  state::Term own_term_{};
  ShardVector<Peer> peers_;
  std::vector<ShardId> contacts_;
  std::vector<ShardEvent> events_;
  state::ShardList witnesses_;
  Duration relayed_witness_round_trip_{};
  /// Until then, a link has recently had a backlog.
  MonotonicTime link_backlog_until_;
  MonotonicTime next_heartbeat_at_;
  /// Since the last heartbeat.
  std::size_t near_deadline_count_ = 0;
  std::size_t redundant_count_ = 0;
  HedgeBudget hedge_budget_;
  sched::AdmissionLevel announced_level_ = 0;
  ByteWriter envelope_;
  std::size_t body_offset_ = 0;
  std::vector<Message> local_messages_;
  std::uint64_t relayed_count_ = 0;
  /// Oldest first.
  std::deque<UnrelayedMessage> unrelayed_messages_;
  MonotonicTime next_relay_check_at_ = MonotonicTime::max();
  MonotonicTime last_event_at_;
  /// The latest period in which this leader handled no event.
  MonotonicTime stall_end_;
  Duration stall_duration_{};
  /// A direct-mapped cache of the relayed messages that have arrived.
  std::array<RelayedId, 256> relayed_ids_{};
};

}  // namespace firmdb::site
