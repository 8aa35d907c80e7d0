// Moves computation and destruction off the shard's thread.
#pragma once

#include <memory>

#include "base/actor.h"

namespace firmdb::shard {

/// Runs `work()` in the background and passes its result to `complete` on the shard's thread.
/// Without a `criticality`, it has a low priority.
template <typename Work, typename Completion>
void compute_in_background(BackgroundExecutor& background, Work work, Completion complete,
                           std::optional<Criticality> criticality) {
  auto result = std::make_shared<decltype(work())>();
  auto run = [result, work = std::move(work)] { *result = work(); };
  auto finish = [result, complete = std::move(complete)] { complete(std::move(*result)); };
  if (criticality) {
    background.submit_request_work(*criticality, std::move(run), std::move(finish));
  } else {
    background.submit_low_priority_work(std::move(run), std::move(finish));
  }
}

template <typename Container>
void destroy_in_background(BackgroundExecutor& background, Container objects) {
  if (!objects.empty()) {
    background.submit_low_priority_work([objects = std::move(objects)] {}, [] {});
  }
}

}  // namespace firmdb::shard
