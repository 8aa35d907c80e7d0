#include "replication/replaced_processes.h"

namespace firmdb::replication {
namespace {

constexpr std::size_t kMaxEpochCount = 64;

}  // namespace

// Invariant: a process is replaced only by one that ran after it was heard, so a late reply of a
// predecessor never fences the running process.
void ReplacedProcesses::on_probe_reply(ReplicaIndex peer, std::uint64_t epoch,
                                       MonotonicTime probed_at, MonotonicTime now) {
  std::optional<Respondent>& respondent = respondents_[peer];
  if (respondent) {
    if (is_same_process(respondent->epoch, epoch) ||
        (probed_at <= respondent->first_heard_at && !contains(respondent->epoch))) {
      return;
    }
    add_epoch(respondent->epoch);
  }
  respondent = Respondent{epoch, now};
}

void ReplacedProcesses::add_epoch(std::uint64_t epoch) {
  if (contains(epoch)) {
    return;
  }
  if (epochs_.size() == kMaxEpochCount) {
    epochs_.erase(epochs_.begin());
  }
  epochs_.push_back(epoch);
}

bool ReplacedProcesses::contains(std::uint64_t epoch) const {
  return std::ranges::any_of(epochs_, std::bind_front(is_same_process, epoch));
}

}  // namespace firmdb::replication
