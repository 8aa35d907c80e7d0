#include "site/failover_buffer.h"

namespace firmdb::site {
namespace {

template <typename... Bodies>
bool holds_any_of(const Message& message) {
  return (std::holds_alternative<Bodies>(message) || ...);
}

}  // namespace

void FailoverBuffer::add_entry(Entry entry) {
  if (!holds_any_of<Resolve, Inquire, Forgotten, BallotMessage, Recover, Handoff>(entry.message)) {
    return;
  }
  if (entries_.size() == kCapacity) {
    entries_.pop_front();
  }
  entries_.push_back(std::move(entry));
}

std::deque<FailoverBuffer::Entry> FailoverBuffer::take_entries(MonotonicTime now) {
  std::erase_if(entries_, [now](const Entry& entry) { return entry.expires_at <= now; });
  return std::exchange(entries_, {});
}

}  // namespace firmdb::site
