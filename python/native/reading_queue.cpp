#include "python/native/reading_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/publish_counts.h"

namespace firmdb::python {

void ReadingQueue::add_rows(const std::string& table, std::vector<Row> rows) {
  std::unique_lock lock(mutex_);
  has_new_result_.wait(lock, [this] { return pending_row_count_ < kMaxPendingRowCount; });
  const bool is_task_scheduled = !unsubmitted_rows_.empty();
  pending_row_count_ += rows.size();
  std::ranges::move(rows, std::back_inserter(unsubmitted_rows_[table]));
  lock.unlock();
  if (!is_task_scheduled) {
    io_thread_.schedule_task({}, [queue = shared_from_this()] { queue->submit_rows(); });
  }
}

void ReadingQueue::submit_rows() {
  // The lock keeps the publications of two threads in the order of their rows.
  const std::lock_guard lock(mutex_);
  for (auto& [table, rows] : std::exchange(unsubmitted_rows_, {})) {
    const std::uint64_t id = next_publication_id_++;
    pending_publications_[id] = rows.size();
    client_.publish_readings(table, std::move(rows),
                             [queue = shared_from_this(), id](PublishResult&& result) {
                               queue->add_result(id, result);
                             });
  }
}

void ReadingQueue::wait_for_results() {
  submit_rows();
  std::unique_lock lock(mutex_);
  has_new_result_.wait(lock, [this, end_id = next_publication_id_] {
    return pending_publications_.empty() || pending_publications_.begin()->first >= end_id;
  });
}

void ReadingQueue::add_result(std::uint64_t publication_id, const PublishResult& result) {
  const std::lock_guard lock(mutex_);
  pending_row_count_ -= pending_publications_.extract(publication_id).mapped();
  client::add_publish_counts(results_, result);
  std::vector<SiteId> sites;
  std::ranges::set_union(results_.unreachable_sites, result.unreachable_sites,
                         std::back_inserter(sites));
  results_.unreachable_sites = std::move(sites);
  has_new_result_.notify_all();
}

PublishResult ReadingQueue::take_results() {
  const std::lock_guard lock(mutex_);
  return std::exchange(results_, {});
}

bool ReadingQueue::has_unaccepted_rows() const {
  const std::lock_guard lock(mutex_);
  return results_.error || results_.ignored_count > 0;
}

}  // namespace firmdb::python
