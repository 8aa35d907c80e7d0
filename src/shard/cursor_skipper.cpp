#include "shard/cursor_skipper.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMaxRecordsPerPoll = 256;
constexpr Duration kPassInterval = 100ms;
constexpr Duration kPollInterval = 500us;

}  // namespace

MonotonicTime CursorSkipper::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < next_poll_at_) {
    return next_poll_at_;
  }
  next_poll_at_ = now + kPassInterval;
  // A catalog that is still being compiled may grant more.
  if (!catalog_ || catalog_->source.version != context_.state.catalog.get_version()) {
    return next_poll_at_;
  }
  if (!next_name_) {
    start_pass();
  }
  budget_ = kMaxRecordsPerPoll;
  for (auto entry = cursors_.lower_bound(next_name_.value_or("")); entry != cursors_.end();
       ++entry) {
    if (!advance_cursor(entry->first, entry->second)) {
      next_name_ = entry->first;
      next_poll_at_ = now + kPollInterval;
      return next_poll_at_;
    }
  }
  next_name_.reset();
  return next_poll_at_;
}

void CursorSkipper::start_pass() {
  for (const bool is_outcomes : {false, true}) {
    Window& window = windows_[is_outcomes ? 1 : 0];
    const state::RecordRing& stream =
        get_stream(context_.state, state::Cursor{.is_outcomes = is_outcomes});
    window = {window.end_sequence, window.end_sequence, stream.get_end_sequence()};
  }
}

bool CursorSkipper::scan_window(Window& window, protocol::StreamKind kind) {
  const state::RecordRing& stream = get_stream(context_.state, kind);
  std::uint64_t& next = window.next_sequence;
  for (next = std::max(next, stream.get_first_sequence());
       next < window.end_sequence && budget_ > 0; ++next, --budget_) {
    window.newest_sequences[get_access_key(context_.state, kind, next)] = next;
  }
  return next >= window.end_sequence;
}

bool CursorSkipper::is_hidden(const state::Cursor& cursor, const program::Role& role,
                              std::uint64_t sequence) {
  --budget_;
  return get_access(role, *catalog_, context_.state, get_stream_kind(cursor), sequence) ==
         Access::kHidden;
}

void CursorSkipper::skip_records(state::Cursor& cursor, const program::Role& role,
                                 std::uint64_t end_sequence) {
  while (budget_ > 0 && cursor.next_sequence < end_sequence &&
         is_hidden(cursor, role, cursor.next_sequence)) {
    ++cursor.next_sequence;
  }
}

// Invariant: only an acknowledgement moves a cursor past an evicted record, so a gap is reported.
bool CursorSkipper::advance_cursor(const std::string& name, state::Cursor& cursor) {
  Window& window = windows_[cursor.is_outcomes ? 1 : 0];
  const program::Role* role = catalog_->find_role(cursor.role);
  const std::uint64_t start = cursor.next_sequence;
  if (budget_ <= 0) {
    return false;
  }
  if (role == nullptr || start < get_stream(context_.state, cursor).get_first_sequence() ||
      start >= window.end_sequence || !is_hidden(cursor, *role, start)) {
    return true;
  }
  if (!scan_window(window, get_stream_kind(cursor))) {
    return false;
  }
  skip_records(cursor, *role, window.first_sequence);
  if (cursor.next_sequence >= window.first_sequence) {
    const std::ptrdiff_t budget = budget_;
    const auto is_passable = [&](const auto& entry) {
      return entry.second < cursor.next_sequence || is_hidden(cursor, *role, entry.second);
    };
    if (std::ranges::all_of(window.newest_sequences, is_passable)) {
      cursor.next_sequence = window.end_sequence;
    } else {
      // The next poll would repeat this search, so it is not charged.
      budget_ = budget;
      skip_records(cursor, *role, window.end_sequence);
    }
  }
  if (cursor.next_sequence != start) {
    context_.log.append_record(state::CursorRecord{name, cursor});
  }
  return budget_ > 0;
}

}  // namespace firmdb::shard
