// Moves computation and destruction off the shard's thread.
#pragma once

#include <memory>

#include "base/actor.h"

namespace firmdb::shard {

using SubmitMethod = decltype(&BackgroundExecutor::submit_work);

/// Runs `work()` in the background and passes its result to `complete` on the shard's thread.
template <typename Work, typename Completion>
void compute_in_background(BackgroundExecutor& background, Work work, Completion complete,
                           SubmitMethod submit = &BackgroundExecutor::submit_work) {
  auto result = std::make_shared<decltype(work())>();
  (background.*submit)([result, work = std::move(work)] { *result = work(); },
                       [result, complete = std::move(complete)] { complete(std::move(*result)); });
}

template <typename Container>
void destroy_in_background(BackgroundExecutor& background, Container objects) {
  if (!objects.empty()) {
    background.submit_low_priority_work([objects = std::move(objects)] {}, [] {});
  }
}

}  // namespace firmdb::shard
