#include "shard/digest_service.h"

#include <fmt/format.h>

namespace firmdb::shard {
namespace {

constexpr Duration kDigestInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxEpisodeSlotCount = 256;
constexpr std::size_t kMaxEpisodeKeyBytes = 256;

}  // namespace

void DigestService::append_record() {
  const state::DigestChecker& checker = context_.state.digests;
  has_covered_rows_ = has_covered_rows_ || !checker.get_next_key();
  const bool starts_pass = has_covered_rows_ && !episode_cursor_;
  if (starts_pass) {
    has_covered_rows_ = false;
    episode_cursor_ = 0;
  }
  const ByteView first_key =
      checker.get_next_key() && !starts_pass ? ByteView(*checker.get_next_key()) : ByteView();
  applied_ = context_.log.append_lazy_record(state::DigestRecord{
      checker.get_last_digest(), first_key, encode_next_episode_keys(), starts_pass});
  next_record_at_ = context_.node.now.monotonic + kDigestInterval;
}

ByteView DigestService::encode_next_episode_keys() {
  ByteWriter& keys = context_.scratch;
  keys.clear();
  for (std::size_t count = 0;
       episode_cursor_ && count < kMaxEpisodeSlotCount && keys.size() < kMaxEpisodeKeyBytes;
       ++count) {
    const std::size_t next_slot =
        context_.state.episodes.visit_slots(*episode_cursor_, 1, [&](state::RowEpisodes& row) {
          encode_to(keys, ByteView(state::EpisodeMap::get_key(row)));
        });
    episode_cursor_ = next_slot != 0 ? std::optional(next_slot) : std::nullopt;
  }
  return keys.get_view();
}

void describe_digests(const state::DigestChecker& checker, protocol::StatusReply& status) {
  const std::optional<state::DigestChecker::Mismatch>& mismatch = checker.get_mismatch();
  const auto add_sample = [&](const char* name, auto value) {
    status.metrics.push_back({name, {}, static_cast<double>(value)});
  };
  add_sample("firmdb_digest_comparisons_total", checker.get_comparison_count());
  add_sample("firmdb_digest_mismatches_total", checker.get_mismatch_count());
  add_sample("firmdb_state_diverged", mismatch.has_value());
  status.is_diverged = mismatch.has_value();
  if (mismatch) {
    status.warnings.push_back(fmt::format(
        "this replica has diverged: at log index {}, its {} differed from the leader's; see "
        "\"Diverged replicas\" in docs/operations.md",
        mismatch->log_index, mismatch->part));
  }
}

}  // namespace firmdb::shard
