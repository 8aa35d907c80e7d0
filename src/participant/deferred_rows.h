// The rows whose committed writes wait for space in an ApplyRecord: the most critical first, and
// equally critical ones in the order of their addition.
#pragma once

#include <array>
#include <deque>

#include "participant/row_intents.h"

namespace firmdb::participant {

class DeferredRows {
 public:
  [[nodiscard]] bool empty() const { return row_count_ == 0; }

  /// Adds `row`, or moves it if it is deferred at a lower criticality.
  void add_row(RowIntents& row, Criticality criticality) {
    criticality = std::min(criticality, kMaxCriticality);
    if (!std::exchange(row.is_deferred, true)) {
      ++row_count_;
    } else if (criticality > row.deferred_criticality) {
      Queue& earlier = queues_.at(row.deferred_criticality);
      earlier.rows[row.deferred_position - earlier.first_position] = nullptr;
    } else {
      return;
    }
    Queue& queue = queues_.at(criticality);
    row.deferred_criticality = criticality;
    row.deferred_position = queue.first_position + static_cast<std::uint32_t>(queue.rows.size());
    queue.rows.push_back(&row);
    max_criticality_ = std::max(max_criticality_, criticality);
  }

  /// Requires !empty().
  RowIntents& take_next_row() {
    RowIntents* row = nullptr;
    while (row == nullptr) {
      if (Queue& queue = queues_.at(max_criticality_); queue.rows.empty()) {
        --max_criticality_;
      } else {
        row = queue.rows.front();
        queue.rows.pop_front();
        ++queue.first_position;
      }
    }
    --row_count_;
    row->is_deferred = false;
    return *row;
  }

 private:
  struct Queue {
    /// nullptr in the position of a row that has moved.
    std::deque<RowIntents*> rows;
    std::uint32_t first_position = 0;
  };

  std::array<Queue, kMaxCriticality + 1> queues_;
  /// The queues above it are empty.
  Criticality max_criticality_ = 0;
  std::size_t row_count_ = 0;
};

}  // namespace firmdb::participant
