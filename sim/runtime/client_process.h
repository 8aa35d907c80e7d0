// One simulated process that runs the real client core.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/assert.h"
#include "client/client_core.h"
#include "sim/runtime/endpoint.h"

namespace firmdb::sim {

/// The result of an asynchronous operation, and the true time of its arrival.
template <typename T>
struct Completion {
  std::optional<T> value;
  WallTime completed_at;
};

template <typename T>
using Future = std::shared_ptr<const Completion<T>>;

class ClientProcess {
 public:
  /// The client is located at `home` and authenticated as `role`.
  ClientProcess(World& world, SiteId home, std::string role);

  /// Calls a ClientCore method whose last parameter is the time, and schedules a poll.
  template <typename... Parameters, typename... Arguments>
  void invoke(void (client::ClientCore::*method)(Parameters...), Arguments&&... arguments) {
    (*core_.*method)(std::forward<Arguments>(arguments)..., process_.read_clocks());
    process_.post_event([](Actor&, Instant) {});
  }

  /// As invoke(), for a method whose last two parameters are a Callback<T> and the time.
  template <typename T, typename Method, typename... Arguments>
  Future<T> start_request(Method method, Arguments&&... arguments) {
    auto completion = std::make_shared<Completion<T>>();
    invoke(method, std::forward<Arguments>(arguments)..., [this, completion](T&& value) {
      FIRMDB_ASSERT(!completion->value);
      *completion = {std::move(value), world_.scheduler.get_time()};
    });
    return completion;
  }

  /// Runs the simulation until `future` completes, which the client's timeouts guarantee. Must not
  /// be called from an event.
  template <typename T>
  T wait_for(const Future<T>& future) {
    FIRMDB_ASSERT(world_.scheduler.run_until([&] { return future->value.has_value(); }, 100s));
    return *future->value;
  }

  template <typename T, typename Method, typename... Arguments>
  T run_request(Method method, Arguments&&... arguments) {
    return wait_for(start_request<T>(method, std::forward<Arguments>(arguments)...));
  }

  client::TransactionTicket create_ticket(const TransactionOptions& options) {
    return core_->create_ticket(options, process_.read_clocks().monotonic);
  }
  [[nodiscard]] std::optional<WallTime> get_site_time() const {
    return core_->get_site_time(process_.read_clocks().monotonic);
  }
  StreamId create_stream_id() { return core_->create_stream_id(); }

  [[nodiscard]] SiteId get_home() const { return endpoint_.get_host().location; }
  [[nodiscard]] const client::ClientCore& get_core() const { return *core_; }
  Process& get_process() { return process_; }
  Endpoint& get_endpoint() { return endpoint_; }

 private:
  World& world_;
  Process process_;
  Endpoint endpoint_;
  std::unique_ptr<client::ClientCore> core_;
};

}  // namespace firmdb::sim
