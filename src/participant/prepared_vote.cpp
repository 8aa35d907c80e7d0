#include "participant/prepared_vote.h"

namespace firmdb::participant {
namespace {

/// Appends the operations and shares of an encoded SiteWork. Returns false if it is malformed.
bool decode_work(ByteView work, PreparedAttempt& attempt, PreparedVote& vote) {
  ByteReader reader(work);
  const std::uint64_t row_count = reader.read_varint();
  for (std::uint64_t index = 0; index < row_count && !reader.has_failed(); ++index) {
    Intent& intent = vote.intents.emplace_back();
    decode_from(reader, intent.operation);
    intent.owner = &attempt;
    // Two intents of one attempt on a row would have no order.
    if (index > 0 && intent.operation.key <= vote.intents.end()[-2].operation.key) {
      return false;
    }
  }
  const std::uint64_t guard_count = reader.read_varint();
  for (std::uint64_t index = 0; index < guard_count && !reader.has_failed(); ++index) {
    vote.guards.reserve(vote.attempts.size());
    program::GuardShare& share = vote.guards.emplace_back();
    decode_from(reader, share);
    if (share.terms.empty() || std::ranges::any_of(share.terms, [&](const auto& term) {
          return term.row_index >= row_count;
        })) {
      return false;
    }
  }
  if (!reader.is_at_end()) {
    decode_from(reader, attempt.fence_subject);
    attempt.fences = reader.get_remaining().size() > 1 ? reader.get_remaining() : ByteView();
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
    state::SlotHeader header;
    decode_from(reader, header);
    if (!decode_work(reader.read_raw(reader.read_varint()), attempt, *result)) {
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
