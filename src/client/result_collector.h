// Joins the results of the requests that one operation sends to several shards.
#pragma once

#include <memory>

#include "client/context.h"

namespace firmdb::client {

/// Collects the results of `count` requests, which may arrive in any order.
template <typename T>
class ResultCollector {
 public:
  /// `on_results` receives the results by index, after the last.
  ResultCollector(std::size_t count, Callback<std::vector<T>> on_results)
      : state_(
            std::make_shared<State>(State{std::vector<T>(count), count, std::move(on_results)})) {}

  [[nodiscard]] Callback<T> get_callback(std::size_t index) const {
    return [state = state_, index](T&& result) {
      state->results[index] = std::move(result);
      if (--state->pending_count == 0) {
        state->on_results(std::move(state->results));
      }
    };
  }

 private:
  struct State {
    std::vector<T> results;
    std::size_t pending_count = 0;
    Callback<std::vector<T>> on_results;
  };

  std::shared_ptr<State> state_;
};

/// Passes the error with the lowest index to `callback`, or nullopt. kSiteUnreachable promises
/// that nothing was sent, so it becomes kInProgress if another shard may have applied the command.
inline ResultCollector<std::optional<Error>> collect_first_error(
    std::size_t count, Callback<std::optional<Error>> callback) {
  return {count, [callback = std::move(callback)](std::vector<std::optional<Error>>&& results) {
            std::optional<Error> error;
            bool may_have_effect = false;
            for (const std::optional<Error>& result : results) {
              may_have_effect |= !result || result->reason == Reason::kInProgress;
              error = error ? error : result;
            }
            if (error && error->reason == Reason::kSiteUnreachable && may_have_effect) {
              error = Error{Reason::kInProgress,
                            error->message + "; the site's other shards may have applied it"};
            }
            invoke_if_set(callback, std::move(error));
          }};
}

}  // namespace firmdb::client
