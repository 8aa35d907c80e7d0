#include "client/client_core.h"

#include <fmt/format.h>

#include <random>

#include "client/catalog_fetch.h"
#include "client/definitions.h"
#include "client/home_shards.h"
#include "client/publisher.h"
#include "client/site_scan.h"
#include "client/stream_table.h"
#include "protocol/forwarding.h"

namespace firmdb::client {
namespace {

using protocol::ExecuteMode;

/// An announcement shows that the estimate of site time is wrong if it is this much ahead of it,
constexpr Duration kMinClockCorrection = std::chrono::milliseconds(1);
/// or this much behind it, beyond a round trip.
constexpr Duration kMaxAnnouncementDelay = std::chrono::milliseconds(20);
/// Spreads the Hellos of all clients after a step.
constexpr Duration kMaxClockRefinementDelay = std::chrono::seconds(1);

NodeStatus to_node_status(protocol::StatusReply& reply, protocol::Term term) {
  return {std::move(reply.role),
          static_cast<std::uint32_t>(term),
          reply.applied_index,
          reply.catalog_version,
          std::move(reply.warnings),
          std::move(reply.unreachable_sites),
          std::move(reply.metrics),
          std::move(reply.latest_actions),
          std::move(reply.rule_warnings),
          std::move(reply.membership),
          reply.layout_digest,
          reply.versions,
          reply.is_diverged,
          reply.catalog_site};
}

class Core final : public ClientCore {
 public:
  Core(CoreOptions options, Network& network)
      : home_(options.home_site),
        random_(options.random_seed),
        first_nonce_(random_()),
        next_nonce_(first_nonce_),
        context_(std::move(options), network) {}

  TransactionTicket create_ticket(const TransactionOptions& options, MonotonicTime now) override {
    const MonotonicTime start =
        options.start_time ? std::chrono::time_point_cast<Duration>(*options.start_time) : now;
    const MonotonicTime deadline = start + std::clamp(options.timeout, Duration{}, 2 * kMaxTimeout);
    const std::uint64_t nonce = next_nonce_.fetch_add(1, std::memory_order_relaxed);
    const HomeShard& home = options.home_shard
                                ? homes_.select_shard(*options.home_shard)
                                : homes_.select_safest_shard(nonce, options.criticality, now);
    const std::optional<WallTime> site_deadline = home.clock.get_steady_time(deadline);
    return {.id = TransactionId::make_for_client(home_, nonce, site_deadline.value_or(WallTime{}),
                                                 get_shard_index(home.id)),
            .deadline = deadline,
            .criticality = options.criticality,
            .is_read_only = options.is_read_only,
            .has_site_time = site_deadline.has_value(),
            .is_timeout_too_long = deadline > now + kMaxTimeout,
            .schema_digest = options.schema_digest};
  }

  void call_procedure(const TransactionTicket& ticket, std::string procedure, Row arguments,
                      Callback<TransactionResult> callback, Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(ticket.id).submit_transaction(
        ticket, ExecuteMode::kCall, std::move(procedure), std::move(arguments),
        std::move(callback));
  }

  void execute_sql(const TransactionTicket& ticket, std::string statement, Row parameters,
                   Callback<TransactionResult> callback, Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(ticket.id).submit_transaction(
        ticket, ExecuteMode::kAutocommit, std::move(statement), std::move(parameters),
        std::move(callback));
  }

  void begin_transaction(const TransactionTicket& ticket, Callback<TransactionResult> callback,
                         Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(ticket.id).begin_transaction(ticket, std::move(callback));
  }

  void execute_statement(TransactionId id, std::string statement, Row parameters,
                         Callback<Result<ResultSet>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(id).execute_statement(id, std::move(statement), std::move(parameters),
                                                  std::move(callback));
  }

  void commit_transaction(TransactionId id, Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(id).end_transaction(id, ExecuteMode::kCommit);
  }

  void rollback_transaction(TransactionId id, Instant now) override {
    context_.set_time(now.monotonic);
    homes_.get_transactions(id).end_transaction(id, ExecuteMode::kRollback);
  }

  void publish_readings(std::string table, std::vector<Row> rows, Callback<PublishResult> callback,
                        Instant now) override {
    publish_columns(std::move(table), {}, std::move(rows), std::move(callback), now);
  }

  void publish_columns(std::string table, std::vector<std::string> column_names,
                       std::vector<Row> rows, Callback<PublishResult> callback,
                       Instant now) override {
    publish_exact_table(std::move(table), 0, std::move(column_names), std::move(rows),
                        std::move(callback), now);
  }

  void publish_exact_table(std::string table, std::uint32_t table_id,
                           std::vector<std::string> column_names, std::vector<Row> rows,
                           Callback<PublishResult> callback, Instant now) override {
    context_.set_time(now.monotonic);
    publisher_.publish_readings(std::move(table), table_id, std::move(column_names),
                                std::move(rows), std::move(callback), now.wall);
  }

  void get_outcome(TransactionId id, Callback<Result<Outcome>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    const auto shard = find_shard(id.get_home(), id.get_home_shard_index(), callback);
    if (!shard) {
      return;
    }
    const HomeShard* const home = homes_.find_shard(*shard);
    requests_.submit_request<protocol::OutcomeReply>(
        {.shard = *shard},
        protocol::GetOutcome{.id = id,
                             .is_closed = home != nullptr && has_created(id, get_ticket_count()) &&
                                          !home->transactions.is_open(id)},
        adapt_callback(std::move(callback), [this, id, home](protocol::OutcomeReply& reply) {
          Decision& decision = reply.outcome.decision;
          context_.observe_decision(id.get_home(), decision);
          if (decision.error.reason == Reason::kNoEffect && home != nullptr &&
              has_created(id, home->lost_ticket_count)) {
            decision = {Status::kOutcomeUnknown,
                        {Reason::kNotRetained,
                         "the site has been erased or restored since the transaction started"}};
          }
          return std::move(reply.outcome);
        }));
  }

  void apply_definitions(std::string script, Callback<Result<DefinitionResult>> callback,
                         Instant now) override {
    submit_script({.script = std::move(script)}, std::move(callback), now);
  }

  void restore_definitions(std::vector<CatalogDefinition> definitions,
                           Callback<Result<DefinitionResult>> callback, Instant now) override {
    submit_script({.script = encode_bytes(
                       to_catalog_source({.definitions = std::move(definitions)}).definitions),
                   .is_restore = true},
                  std::move(callback), now);
  }

  void move_catalog(SiteId site, Callback<Result<DefinitionResult>> callback,
                    Instant now) override {
    if (find_shard(site, 0, callback)) {
      submit_script({.next_site = site}, std::move(callback), now);
    }
  }

  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    fetch_definitions(context_, requests_, tables_, true, std::move(callback));
  }

  void fetch_schema(Callback<Result<CatalogSnapshot>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    fetch_definitions(context_, requests_, tables_, false, std::move(callback));
  }

  void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (find_shard(request.site, 0, callback)) {
      scan_site(context_, requests_, std::move(request), std::move(callback));
    }
  }

  void describe_snapshot(SnapshotRequest request, Callback<Result<SnapshotState>> callback,
                         Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(request.site, request.shard_index, callback)) {
      requests_.submit_request<protocol::SnapshotReply>(
          {.shard = *shard},
          protocol::DescribeSnapshot{.timestamp = request.timestamp,
                                     .after_arming_sequence = request.after_arming_sequence},
          adapt_callback(std::move(callback), [](protocol::SnapshotReply& reply) {
            return reply.error ? Result<SnapshotState>(std::move(*reply.error))
                               : std::move(reply.state);
          }));
    }
  }

  void get_node_status(NodeId node, Callback<Result<NodeStatus>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(node.site, node.shard_index, callback)) {
      requests_.submit_request<protocol::StatusReply>(
          {.shard = *shard, .replica = node.replica}, protocol::GetStatus{},
          adapt_callback(std::move(callback), [this, node](protocol::StatusReply& reply) {
            return to_node_status(
                reply, context_.use_session(node.get_shard()).get_replica_term(node.replica));
          }));
    }
  }

  void transfer_leadership(SiteId site, ShardIndex shard_index, std::optional<ReplicaIndex> target,
                           Callback<std::optional<Error>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(site, shard_index, callback)) {
      requests_.submit_command(
          {.shard = *shard, .priority = kControlPriority, .ends_term = !target},
          protocol::TransferLeadership{.target = target}, std::move(callback));
    }
  }

  void change_replicas(SiteId site, ShardIndex shard_index, std::vector<ReplicaIndex> added,
                       std::vector<ReplicaIndex> removed, Callback<std::optional<Error>> callback,
                       Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(site, shard_index, callback)) {
      requests_.submit_command(
          {.shard = *shard, .priority = kControlPriority},
          protocol::ChangeReplicas{.added = std::move(added), .removed = std::move(removed)},
          std::move(callback));
    }
  }

  void advance_version(SiteId site, ShardIndex shard_index, ClusterVersion version,
                       bool should_activate, Callback<std::optional<Error>> callback,
                       Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(site, shard_index, callback)) {
      requests_.submit_command(
          {.shard = *shard, .priority = kControlPriority},
          protocol::AdvanceVersion{.version = version,
                                   .should_activate = should_activate,
                                   .site_count = context_.get_options().topology.get_site_count()},
          std::move(callback));
    }
  }

  void run_recovery_step(SiteId site, ShardIndex shard_index, std::string request,
                         Callback<Result<std::string>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (const auto shard = find_shard(site, shard_index, callback)) {
      requests_.submit_request<protocol::RecoveryReply>(
          {.shard = *shard}, protocol::RecoveryStep{.request = std::move(request)},
          adapt_callback(std::move(callback), [](protocol::RecoveryReply& reply) {
            return reply.error ? Result<std::string>(std::move(*reply.error))
                               : std::move(reply.reply);
          }));
    }
  }

  void update_replicas(const Topology& topology, Instant /*now*/) override {
    context_.update_replicas(topology);
  }

  void mark_restored(SiteId site, Timestamp backup_timestamp,
                     Callback<std::optional<Error>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (find_shard(site, 0, callback)) {
      requests_.submit_site_command(
          site, 0,
          protocol::MarkRestored{.backup_timestamp = backup_timestamp,
                                 .min_catalog_version = context_.get_catalog_version()},
          std::move(callback));
    }
  }

  void restore_episodes(SiteId site, std::vector<Row> rows, Callback<std::optional<Error>> callback,
                        Instant now) override {
    context_.set_time(now.monotonic);
    if (find_shard(site, 0, callback)) {
      requests_.submit_site_command(
          site, 0,
          protocol::RestoreEpisodes{.rows = std::move(rows),
                                    .min_catalog_version = context_.get_catalog_version()},
          std::move(callback));
    }
  }

  StreamId create_stream_id() override { return StreamId{requests_.create_request_id()}; }

  void follow_outcomes(StreamId stream, const StreamOptions& options,
                       StreamHandler<Outcome> handler, Instant now) override {
    context_.set_time(now.monotonic);
    streams_.follow_outcomes(stream, options, std::move(handler));
  }

  void follow_changes(StreamId stream, const StreamOptions& options, StreamHandler<Change> handler,
                      Instant now) override {
    context_.set_time(now.monotonic);
    streams_.follow_changes(stream, options, std::move(handler));
  }

  void cancel_stream(StreamId stream, Instant now) override {
    context_.set_time(now.monotonic);
    streams_.cancel_stream(stream);
  }

  void update_cursor(SiteId site, std::string cursor, std::optional<std::uint64_t> sequence,
                     Callback<std::optional<Error>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (find_shard(site, 0, callback)) {
      streams_.update_cursor(site, cursor, sequence, std::move(callback));
    }
  }

  void acknowledge_position(SiteId site, std::string cursor, StreamPosition position,
                            Callback<std::optional<Error>> callback, Instant now) override {
    context_.set_time(now.monotonic);
    if (find_shard(site, 0, callback)) {
      streams_.acknowledge_position(site, cursor, position, std::move(callback));
    }
  }

  void close(Instant now) override {
    context_.set_time(now.monotonic);
    publisher_.close();
    context_.set_closed();
    for (HomeShard& home : homes_) {
      home.transactions.close();
    }
    requests_.close();
    streams_.close();
    context_.defer_callback(std::exchange(connect_callback_, nullptr), make_closed_error());
    // The second round delivers what the first defers; a callback that always retries cannot loop.
    context_.run_deferred_callbacks();
    context_.run_deferred_callbacks();
  }

  void wait_until_connected(Duration timeout, Callback<std::optional<Error>> callback,
                            Instant now) override {
    connect_callback_ = std::move(callback);
    connect_expiry_ = now.monotonic + timeout;
  }

  [[nodiscard]] std::optional<WallTime> get_site_time(MonotonicTime now) const override {
    return homes_.select_shard(0).clock.get_site_time(now);
  }

  [[nodiscard]] std::uint64_t get_catalog_version() const override {
    return context_.get_catalog_version();
  }

  [[nodiscard]] SiteId get_catalog_site() const override { return context_.get_catalog_site(); }

  [[nodiscard]] std::uint64_t get_history_loss_count() const override {
    return history_loss_count_;
  }

  [[nodiscard]] LayoutReport get_layout_report() const override { return layout_report_; }

  void on_connect(PeerId peer, std::string_view /*identity*/, Instant now) override {
    if (ShardSession* session = context_.find_session(peer)) {
      session->send_hello({to_node_id(peer).replica}, now.monotonic);
    }
  }

  void on_disconnect(PeerId peer, Instant /*now*/) override {
    if (ShardSession* session = context_.find_session(peer)) {
      session->handle_disconnect(to_node_id(peer).replica);
    }
  }

  void on_message(PeerId peer, ByteView message, Instant now) override {
    context_.set_time(now.monotonic);
    ShardSession* session = context_.find_session(peer);
    const bool is_forwarded =
        static_cast<Channel>(ByteReader(message).read_byte()) == Channel::kForwarded;
    if (is_forwarded) [[unlikely]] {
      message = decode_bytes<protocol::ForwardedReply>(message)
                    .value_or(protocol::ForwardedReply{})
                    .envelope;
    }
    auto envelope = decode_bytes<protocol::Envelope<protocol::Reply>>(message);
    if (session != nullptr && envelope && envelope->channel == Channel::kClient) {
      const Route route{to_node_id(peer).replica, is_forwarded};
      session->record_reply(route, envelope->term, context_.get_time());
      dispatch_reply(*session, to_node_id(peer).get_shard(), route, envelope->term, envelope->body);
    }
  }

  MonotonicTime poll(Instant now) override {
    context_.set_time(now.monotonic);
    for (HomeShard& home : homes_) {
      home.transactions.run_timers();
    }
    requests_.run_timers();
    streams_.run_timers();
    publisher_.poll();
    report_connection();
    context_.run_deferred_callbacks();
    MonotonicTime next_time = std::min({context_.poll_sessions(), requests_.get_next_time(),
                                        streams_.get_next_time(), publisher_.get_next_time()});
    for (HomeShard& home : homes_) {
      next_time = std::min(next_time, home.transactions.get_next_time());
      home.is_ready.store(home.session.has_leader() && home.clock.has_sample(),
                          std::memory_order_relaxed);
    }
    if (context_.take_outage_flag()) {
      publisher_.handle_outage();
    }
    return publisher_.has_waiting_rows() || context_.has_deferred_callbacks() ? now.monotonic
                                                                              : next_time;
  }

 private:
  void submit_script(protocol::Define request, Callback<Result<DefinitionResult>> callback,
                     Instant now) {
    context_.set_time(now.monotonic);
    const Duration timeout = context_.get_options().request_timeout;
    // The last tenth of the timeout covers the log write, the reply and the clock error.
    const MonotonicTime deadline = now.monotonic + (timeout * 9 / 10);
    request.change_id = random_();
    const auto submit = [this, now, timeout, deadline,
                         define = std::make_shared<protocol::Define>(std::move(request))](
                            Callback<Result<DefinitionResult>> on_result) {
      define->deadline = get_site_time(deadline).value_or(now.wall + (deadline - now.monotonic));
      define->writer = context_.get_catalog_writer();
      submit_definitions(context_, requests_, tables_, *define,
                         now.monotonic + timeout - context_.get_time(), std::move(on_result));
    };
    submit(
        [this, submit, deadline, callback = std::move(callback)](Result<DefinitionResult> result) {
          // The site reports a missed deadline this early only if its clocks have stepped forward.
          const auto* error = std::get_if<Error>(&result);
          if (error != nullptr && error->reason == Reason::kDeadlineMissed &&
              context_.get_time() + kRetryDelay < deadline) {
            requests_.schedule_retry([submit, callback] { submit(callback); });
          } else {
            invoke_if_set(callback, std::move(result));
          }
        });
  }

  /// Returns nullopt, and passes the error to `callback`, if there is no such shard.
  template <typename T>
  std::optional<ShardId> find_shard(SiteId site, std::size_t shard_index, Callback<T>& callback) {
    Result<ShardId> shard = context_.find_shard(site, shard_index);
    if (auto* error = std::get_if<Error>(&shard)) {
      context_.defer_callback(std::move(callback), T(std::move(*error)));
      return std::nullopt;
    }
    return std::get<ShardId>(shard);
  }

  /// Forgets what `shard` said before it was erased or returned to older files. No earlier request
  /// is sent again, because its effect may be in the data without the shard's knowledge.
  void handle_history_loss(ShardId shard) {
    HomeShard* const home = homes_.find_shard(shard);
    if (home != nullptr || shard == context_.get_catalog_writer().get_shard()) {
      context_.reset_catalog_version();
    }
    ++history_loss_count_;
    requests_.handle_history_loss(shard);
    tables_.reset_tables();
    streams_.handle_history_loss(shard);
    if (home != nullptr) {
      home->lost_ticket_count = get_ticket_count();
      home->transactions.handle_history_loss();
    }
  }

  void dispatch_reply(ShardSession& session, ShardId shard, Route route, protocol::Term term,
                      protocol::Reply& reply) {
    const auto dispatch = [&]<typename Message>(Message& message) {
      if constexpr (std::is_same_v<Message, protocol::Answer>) {
        homes_.get_transactions(message.id).handle_answer(term, message);
      } else if constexpr (std::is_same_v<Message, protocol::StatementReply>) {
        homes_.get_transactions(message.id).handle_statement_reply(term, message);
      } else if constexpr (std::is_same_v<Message, protocol::Backlog>) {
        homes_.get_transactions(message.id).handle_backlog(message);
      } else if constexpr (std::is_same_v<Message, protocol::StreamBatch>) {
        context_.observe_timestamp(message.clock);
        streams_.handle_batch(shard, session, message);
      } else if constexpr (std::is_same_v<Message, protocol::PublishReply>) {
        context_.observe_timestamp(message.clock);
        if (get_site(shard) == context_.get_options().home_site) {
          context_.observe_home_timestamp(message.clock);
        }
        requests_.handle_reply(shard, message.request_id, reply);
      } else if constexpr (std::is_same_v<Message, protocol::LeaderInfo>) {
        handle_leader_info(session, shard, route, term, message);
      } else if constexpr (std::is_same_v<Message, protocol::DefineReply>) {
        // A later term may have received the script too, and may apply it.
        if (!message.error || term >= session.get_leader_term()) {
          requests_.handle_reply(shard, message.request_id, reply);
        }
      } else if (!std::is_same_v<Message, protocol::Acknowledgement> ||
                 !requests_.was_sent_after(message.request_id, term)) {
        // A later leader ignores late copies of a command only once it has answered one.
        requests_.handle_reply(shard, message.request_id, reply);
      }
    };
    if (const auto* message = std::get_if<protocol::Acknowledgement>(&reply);
        message != nullptr && message->error) {
      streams_.handle_rejection(StreamId{message->request_id}, *message->error);
    }
    std::visit(dispatch, reply);
  }

  void handle_leader_info(ShardSession& session, ShardId shard, Route route, protocol::Term term,
                          protocol::LeaderInfo& info) {
    if (session.detect_history_loss(term, info, context_.get_time())) {
      handle_history_loss(shard);
    }
    if (info.is_history_lost) {
      return;
    }
    const bool was_unreachable = session.is_unreachable();
    const bool has_resumed = session.update_outage(term, info);
    if (!was_unreachable && session.is_unreachable()) {
      publisher_.handle_outage();
    }
    // The client would otherwise miss the rows and stream records of the shards that it lacks.
    if (const ShardIndex count = context_.get_shard_count(get_site(shard));
        !info.error && info.shard_count != count) {
      info.error = {Reason::kInvalidRequest,
                    fmt::format("site {} has {} shards, but this client connected with a cluster "
                                "file that gives it {}: connect again with the current file",
                                get_site(shard), info.shard_count, count)};
    }
    layout_report_ = {info.layout, context_.get_time() + std::clamp(info.hello_interval, Duration(),
                                                                    protocol::kMaxHelloInterval)};
    const bool can_send = session.handle_leader_info(route, term, info) || has_resumed;
    HomeShard* const home = homes_.find_shard(shard);
    if (home != nullptr && info.is_leader && !info.error && term == session.get_leader_term()) {
      if (!session.get_outage()) {
        context_.observe_catalog_version(info.catalog_version);
        context_.set_catalog_writer(info.catalog_writer);
        publisher_.refresh_routes();
      }
      home->clock.set_step_offset(session.get_step_offset().value_or(Duration()));
      homes_.record_leader_info(*home, term, !info.hello_sent_at);
      if (info.hello_sent_at) {
        home->clock.add_sample(*info.hello_sent_at, info.steady_time, context_.get_time());
      } else if (!session.is_active()) {
        check_announced_time(session, home->clock, info.steady_time);
      }
    }
    if (can_send) {
      streams_.resubscribe_at(shard);
      requests_.resend_requests(shard);
      if (home != nullptr) {
        home->transactions.resend_requests();
      }
    }
  }

  /// Follows a step of site time without the Hello that an active session is about to send.
  void check_announced_time(ShardSession& session, SiteClock& clock, WallTime steady_time) {
    const MonotonicTime now = context_.get_time();
    const std::optional<WallTime> estimate = clock.get_steady_time(now);
    if (!estimate || *estimate - kMaxAnnouncementDelay - session.get_round_trip() > steady_time) {
      session.request_clock_sample(now, protocol::kMinHelloInterval);
    } else if (*estimate + kMinClockCorrection < steady_time) {
      // The announcement's delay is unknown, so the estimate may remain behind by that much.
      clock.add_sample(now - session.get_round_trip(), steady_time, now);
      session.request_clock_sample(now, kMaxClockRefinementDelay);
    }
  }

  void report_connection() {
    for (HomeShard& home : homes_) {
      if (!home.clock.has_sample()) {
        home.session.record_waiting_request(context_.get_time());
      }
    }
    if (!connect_callback_) {
      return;
    }
    std::optional<Error> error = context_.use_home_session().get_rejection();
    // The first transactions must not go to a shard that awaits its recovery beside a healthy one.
    if (context_.use_home_session().get_outage() && !context_.has_site_outage(home_) &&
        context_.get_time() < connect_expiry_) {
      return;
    }
    if (!error && !get_site_time(context_.get_time())) {
      if (context_.get_time() < connect_expiry_) {
        return;
      }
      error = Error{Reason::kSiteUnreachable,
                    fmt::format("no leader of site {} answered within connect_timeout", home_)};
    }
    context_.defer_callback(std::exchange(connect_callback_, nullptr), std::move(error));
  }

  [[nodiscard]] std::uint64_t get_ticket_count() const { return next_nonce_ - first_nonce_; }

  /// Whether `id`, which is homed at the home site, is among the first `ticket_count` of this
  /// client.
  [[nodiscard]] bool has_created(TransactionId id, std::uint64_t ticket_count) const {
    const std::uint64_t first_origin =
        TransactionId::make_for_client(home_, first_nonce_, {}).origin;
    const std::uint64_t ticket_index =
        ((id.origin - first_origin) & ~TransactionId::kClientBit) >> kSiteBits;
    return id.is_from_client() && ticket_index < ticket_count;
  }

  const SiteId home_;
  std::mt19937_64 random_;
  const std::uint64_t first_nonce_;
  std::atomic<std::uint64_t> next_nonce_;
  std::atomic<std::uint64_t> history_loss_count_ = 0;
  LayoutReport layout_report_;
  Context context_;
  HomeShards homes_{context_};
  RequestTable requests_{context_};
  TableCache tables_{context_, requests_};
  Publisher publisher_{context_, requests_, tables_};
  StreamTable streams_{context_, requests_, tables_};
  Callback<std::optional<Error>> connect_callback_;
  MonotonicTime connect_expiry_;
};

}  // namespace

std::unique_ptr<ClientCore> create_client_core(CoreOptions options, Network& network) {
  return std::make_unique<Core>(std::move(options), network);
}

}  // namespace firmdb::client
