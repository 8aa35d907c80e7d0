#include "participant/prepared_vote.h"

#include "state/slot_work.h"

namespace firmdb::participant {
namespace {

/// Returns false if the share has no term, or a value out of range.
[[gnu::always_inline]] inline bool read_share(ByteReader& reader, std::uint64_t row_count,
                                              program::GuardShare& share) {
  for (std::uint64_t count = reader.read_varint(); count > 0; --count) {
    const std::uint64_t row_index = reader.read_varint();
    const std::uint64_t column = reader.read_varint();
    const std::int64_t coefficient = decode_zigzag(reader.read_varint());
    if (reader.has_failed() || row_index >= row_count ||
        !std::in_range<program::ColumnIndex>(column) || !std::in_range<std::int32_t>(coefficient)) {
      return false;
    }
    share.terms.push_back({static_cast<std::uint32_t>(row_index),
                           static_cast<program::ColumnIndex>(column),
                           static_cast<std::int32_t>(coefficient)});
  }
  share.constant = decode_zigzag(reader.read_varint());
  share.kind = static_cast<program::ShareKind>(reader.read_byte());
  const std::uint64_t guard_index = reader.read_varint();
  share.guard_index = static_cast<std::uint32_t>(guard_index);
  return !share.terms.empty() && share.kind <= program::ShareKind::kMaxValue &&
         share.guard_index == guard_index;
}

/// Appends the operations and shares of an encoded SiteWork. Returns false if it is malformed.
bool decode_work(ByteView work, PreparedAttempt& attempt, PreparedVote& vote) {
  ByteReader reader(work);
  const std::uint64_t row_count = reader.read_varint();
  for (std::uint64_t index = 0; index < row_count && !reader.has_failed(); ++index) {
    const Intent& intent =
        vote.intents.emplace_back(Intent{state::read_row_operation(reader), &attempt});
    // Two intents of one attempt on a row would have no order.
    if (index > 0 && intent.operation.key <= vote.intents.end()[-2].operation.key) {
      return false;
    }
  }
  const std::uint64_t guard_count = reader.read_varint();
  for (std::uint64_t index = 0; index < guard_count && !reader.has_failed(); ++index) {
    vote.guards.reserve(vote.attempts.size());
    if (!read_share(reader, row_count, vote.guards.emplace_back())) {
      return false;
    }
  }
  if (!reader.is_at_end()) {
    // A copy, so that `reader` stays in registers.
    ByteReader tail = reader;
    decode_from(tail, attempt.fence_subject);
    attempt.fences = tail.get_remaining().size() > 1 ? tail.get_remaining() : ByteView();
    reader = tail;
  }
  return !reader.has_failed() && row_count > 0;
}

}  // namespace

std::unique_ptr<PreparedVote> PreparedVote::decode_vote(state::BasicVote<Bytes> vote) {
  auto result = std::make_unique<PreparedVote>(PreparedVote{std::move(vote)});
  const state::BasicVote<Bytes>& logged = result->logged;
  const auto slot_count = static_cast<std::size_t>(std::popcount(logged.slots));
  result->attempts.resize(slot_count);
  result->intents.reserve(slot_count);
  // Where each attempt's intents and shares end, because their vectors may still grow.
  std::array<std::pair<std::uint32_t, std::uint32_t>, state::kMaxSlotCount> ends;
  ByteReader reader(logged.work);
  std::size_t index = 0;
  for (const Slot slot : state::SlotRange(logged.slots)) {
    PreparedAttempt& attempt = result->attempts[index];
    const ByteView start = reader.get_remaining();
    const state::SlotHeader header = state::read_slot_header(reader);
    if (!decode_work(reader.read_sized(), attempt, *result)) {
      return nullptr;
    }
    attempt.header = {{logged.header.id, slot},
                      header.transaction,
                      header.deadline,
                      logged.header.criticality,
                      header.parent};
    attempt.recovery_time = std::clamp(header.deadline, WallTime(), WallTime(Duration::max() / 2)) -
                            std::clamp(header.recovery_lead, -kMaxTimeout, kMaxTimeout);
    attempt.vote = result.get();
    attempt.bytes = start.substr(0, start.size() - reader.get_remaining().size());
    ends[index++] = {result->intents.size(), result->guards.size()};
  }
  std::pair<std::uint32_t, std::uint32_t> begin;
  for (index = 0; index < slot_count; begin = ends[index++]) {
    PreparedAttempt& attempt = result->attempts[index];
    attempt.intents =
        std::span(result->intents).subspan(begin.first, ends[index].first - begin.first);
    attempt.guards =
        std::span(result->guards).subspan(begin.second, ends[index].second - begin.second);
  }
  return slot_count > 0 && reader.is_at_end() ? std::move(result) : nullptr;
}

}  // namespace firmdb::participant
