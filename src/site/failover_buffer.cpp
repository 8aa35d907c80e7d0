#include "site/failover_buffer.h"

#include "base/codec.h"
#include "state/entry_compression.h"

namespace firmdb::site {
namespace {

template <typename... Bodies>
bool holds_any_of(const Message& message) {
  return (std::holds_alternative<Bodies>(message) || ...);
}

}  // namespace

void FailoverBuffer::add_entry(Entry entry) {
  if (!holds_any_of<Resolve, Inquire, BallotMessage, Recover, Handoff>(entry.message)) {
    return;
  }
  if (entries_.size() == kCapacity) {
    entries_.pop_front();
  }
  entries_.push_back(std::move(entry));
}

Bytes FailoverBuffer::encode_records(ShardId own_shard, MonotonicTime now, bool has_time_gap,
                                     std::optional<state::RunRecord> new_run) {
  ByteWriter records;
  if (new_run) {
    encode_alternative<state::Record>(records, *new_run);
  }
  if (has_time_gap) {
    encode_alternative<state::Record>(records, state::TimeGapRecord{});
  }
  state::ClockRecord clock;
  ByteWriter buffered;
  for (Entry& entry : entries_) {
    const auto* resolve = std::get_if<Resolve>(&entry.message);
    const auto* ballot = std::get_if<BallotMessage>(&entry.message);
    entry.is_encoded =
        entry.expires_at > now &&
        (resolve != nullptr || (ballot != nullptr && ballot->request.block.home != own_shard &&
                                !ballot->request.is_commit_proposal()));
    if (entry.is_encoded && resolve != nullptr) {
      encode_alternative<state::Record>(buffered, resolve->resolution);
      // Invariant: every later vote proposes above a commit timestamp in the log.
      clock.ceiling =
          std::max(clock.ceiling, resolve->resolution.commit_timestamp.value_or(Timestamp{}));
    } else if (entry.is_encoded) {
      encode_alternative<state::Record>(buffered,
                                        state::BallotRecord{ballot->request, entry.sender});
    }
  }
  if (!buffered.empty()) {
    encode_alternative<state::Record>(records,
                                      state::BufferedRecords{fence_count_, buffered.get_view()});
  }
  if (records.empty()) {
    return {};
  }
  encode_alternative<state::Record>(records, clock);
  Bytes buffer;
  return Bytes(state::compress_entry(records.get_view(), buffer));
}

std::deque<FailoverBuffer::Entry> FailoverBuffer::take_entries(MonotonicTime now) {
  std::erase_if(entries_, [now](const Entry& entry) { return entry.expires_at <= now; });
  return std::exchange(entries_, {});
}

}  // namespace firmdb::site
