#include "shard/answer_cache.h"

namespace firmdb::shard {
namespace {

/// More than one, so that expired entries leave faster than new ones arrive.
constexpr int kExpiryChecksPerCall = 4;

std::uint64_t get_nonce(const TransactionId& id) { return id.origin >> kSiteBits; }

}  // namespace

bool AnswerCache::EvictedIds::contains(const TransactionId& id) const {
  const auto found = bitmaps.find(get_nonce(id) / kNoncesPerBitmap);
  return found != bitmaps.end() && id.get_client_deadline() <= found->second.max_deadline &&
         found->second.nonces[get_nonce(id) % kNoncesPerBitmap];
}

void AnswerCache::EvictedIds::add_id(const TransactionId& id, WallTime horizon) {
  auto next = bitmaps.lower_bound(cursor);
  for (int count = 0; count < kExpiryChecksPerCall && next != bitmaps.end(); ++count) {
    next = next->second.max_deadline <= horizon ? bitmaps.erase(next) : std::next(next);
  }
  cursor = next != bitmaps.end() ? next->first : 0;

  const WallTime deadline = id.get_client_deadline();
  const std::uint64_t key = get_nonce(id) / kNoncesPerBitmap;
  max_deadline = std::max(max_deadline, deadline);
  if (bitmaps.size() >= kMaxBitmapCount && !bitmaps.contains(key)) {
    overflow_deadline = std::max(overflow_deadline, deadline);
    return;
  }
  Bitmap& bitmap = bitmaps[key];
  bitmap.nonces.set(get_nonce(id) % kNoncesPerBitmap);
  bitmap.max_deadline = std::max(bitmap.max_deadline, deadline);
}

void AnswerCache::add_answer(const TransactionId& id, std::string role, ByteView answer) {
  if (!answers_.try_emplace(id, Entry{std::move(role), Bytes(answer)}).second) {
    return;
  }
  const bool is_large = answer.size() > kMaxSmallAnswerBytes;
  (is_large ? large_ids_ : small_ids_).push_back(id);
  large_answer_bytes_ += is_large ? answer.size() : 0;
  if (small_ids_.size() > kMaxAnswerCount) {
    evict_oldest(small_ids_);
  }
  while (large_answer_bytes_ > kMaxLargeAnswerTotalBytes) {
    evict_oldest(large_ids_);
  }
}

void AnswerCache::evict_oldest(std::deque<TransactionId>& ids) {
  const auto oldest = answers_.find(ids.front());
  const auto& [id, entry] = *oldest;
  large_answer_bytes_ -= entry.answer.size() > kMaxSmallAnswerBytes ? entry.answer.size() : 0;
  if (id.get_client_deadline() > horizon_) {
    evicted_[entry.role].add_id(id, horizon_);
  }
  answers_.erase(oldest);
  ids.pop_front();
}

const AnswerCache::Entry* AnswerCache::find_answer(const TransactionId& id) const {
  const auto found = answers_.find(id);
  return found != answers_.end() ? &found->second : nullptr;
}

bool AnswerCache::is_evicted(const TransactionId& id, std::string_view role) const {
  if (const auto own = evicted_.find(role);
      own != evicted_.end() &&
      (id.get_client_deadline() <= own->second.overflow_deadline || own->second.contains(id))) {
    return true;
  }
  // The role may have been defined since the denial.
  const auto undefined = evicted_.find(std::string_view());
  return undefined != evicted_.end() && undefined->second.contains(id);
}

void AnswerCache::drop_expired(WallTime horizon) {
  horizon_ = horizon;
  for (std::deque<TransactionId>* ids : {&small_ids_, &large_ids_}) {
    for (int count = 0; count < kExpiryChecksPerCall && !ids->empty() &&
                        ids->front().get_client_deadline() <= horizon;
         ++count) {
      evict_oldest(*ids);
    }
  }
  absl::erase_if(evicted_, [&](const auto& role) { return role.second.max_deadline <= horizon; });
}

}  // namespace firmdb::shard
