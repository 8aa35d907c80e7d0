#include "shard/cursor_skipper.h"

#include "state/stream_groups.h"

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMaxRecordsPerPoll = 256;
constexpr Duration kPassInterval = 100ms;
constexpr Duration kPollInterval = 500us;

}  // namespace

MonotonicTime CursorSkipper::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < next_poll_at_ && (is_in_pass_ || !has_retention_pressure())) {
    return next_poll_at_;
  }
  for (const bool is_outcomes : {false, true}) {
    examined_ends_[is_outcomes ? 1 : 0] =
        context_.state.get_held(is_outcomes).get_range().end_sequence;
  }
  next_poll_at_ = now + kPassInterval;
  // A catalog that is still being compiled may grant more.
  if (!catalog_ || catalog_->source.version != context_.state.catalog.get_version()) {
    return next_poll_at_;
  }
  if (!is_in_pass_) {
    start_pass();
  }
  budget_ = kMaxRecordsPerPoll;
  is_in_pass_ = !advance_cursors() || !releaser_.release_groups(*catalog_, budget_);
  if (is_in_pass_) {
    next_poll_at_ = now + kPollInterval;
  }
  return next_poll_at_;
}

bool CursorSkipper::has_retention_pressure() const {
  return std::ranges::any_of(std::array{false, true}, [&](bool is_outcomes) {
    const state::HeldRecords& held = context_.state.get_held(is_outcomes);
    return held.get_records().get_totals().byte_count >
               context_.state.cursor_policy.max_bytes / 2 &&
           held.get_range().end_sequence != examined_ends_[is_outcomes ? 1 : 0];
  });
}

bool CursorSkipper::advance_cursors() {
  for (auto entry = next_name_ ? cursors_.lower_bound(*next_name_) : cursors_.end();
       entry != cursors_.end(); ++entry) {
    if (!advance_cursor(*entry)) {
      next_name_ = entry->first;
      return false;
    }
  }
  next_name_.reset();
  return true;
}

void CursorSkipper::start_pass() {
  next_name_.emplace();
  for (const bool is_outcomes : {false, true}) {
    Window& window = windows_[is_outcomes ? 1 : 0];
    const state::RecordRing& stream =
        get_stream(context_.state, state::Cursor{.is_outcomes = is_outcomes});
    window = {window.end_sequence, window.end_sequence, stream.get_end_sequence()};
  }
}

bool CursorSkipper::scan_window(Window& window, bool is_outcomes) {
  const state::RecordRing& stream =
      get_stream(context_.state, state::Cursor{.is_outcomes = is_outcomes});
  std::uint64_t& next = window.next_sequence;
  ByteWriter key;
  for (next = std::max(next, stream.get_first_sequence());
       next < window.end_sequence && budget_ > 0; ++next, --budget_) {
    key.clear();
    state::write_group_key(context_.state, is_outcomes, {next, stream.get_record(next)}, key);
    window.newest_sequences[Bytes(key.get_view())] = next;
  }
  return next >= window.end_sequence;
}

bool CursorSkipper::is_hidden(const StreamView& view, std::uint64_t sequence) {
  --budget_;
  return view.get_access({sequence, view.get_ring().get_record(sequence)}) == Access::kHidden;
}

void CursorSkipper::skip_records(state::Cursor& cursor, const StreamView& view,
                                 std::uint64_t end_sequence) {
  while (budget_ > 0 && cursor.next_sequence < end_sequence &&
         is_hidden(view, cursor.next_sequence)) {
    ++cursor.next_sequence;
  }
}

// Invariant: only an acknowledgement moves a cursor past a lost record that it follows, so a gap is
// reported.
bool CursorSkipper::advance_cursor(state::CursorMap::value_type& entry) {
  auto& [name, cursor] = entry;
  if (budget_ <= 0) {
    return false;
  }
  const std::uint64_t start = cursor.next_sequence;
  const StreamView view(context_.state, *catalog_, filters_, entry);
  const Backlog backlog = view.read_backlog(start);
  if (start < backlog.ring_start) {
    budget_ -= std::ssize(context_.state.get_held(cursor.is_outcomes).get_records().get_groups());
    cursor.next_sequence = start < backlog.gap_end ? start : backlog.get_next_sequence();
  }
  const bool is_done = cursor.next_sequence < backlog.ring_start || skip_window(cursor, view);
  if (cursor.next_sequence != start) {
    context_.log.append_record(state::CursorRecord{name, cursor});
  }
  return is_done;
}

bool CursorSkipper::skip_window(state::Cursor& cursor, const StreamView& view) {
  Window& window = windows_[cursor.is_outcomes ? 1 : 0];
  if (cursor.next_sequence >= window.end_sequence || !is_hidden(view, cursor.next_sequence)) {
    return true;
  }
  if (!scan_window(window, cursor.is_outcomes)) {
    return false;
  }
  skip_records(cursor, view, window.first_sequence);
  if (cursor.next_sequence >= window.first_sequence) {
    const std::ptrdiff_t budget = budget_;
    const auto is_passable = [&](const auto& entry) {
      return entry.second < cursor.next_sequence || is_hidden(view, entry.second);
    };
    if (std::ranges::all_of(window.newest_sequences, is_passable)) {
      cursor.next_sequence = window.end_sequence;
    } else {
      // The next poll would repeat this search, so it is not charged.
      budget_ = budget;
      skip_records(cursor, view, window.end_sequence);
    }
  }
  return budget_ > 0;
}

}  // namespace firmdb::shard
