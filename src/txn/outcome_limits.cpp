#include "txn/outcome_limits.h"

#include <fmt/format.h>

#include "program/utf8.h"
#include "protocol/client_messages.h"
#include "site/log_writer.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kMaxCompletionBytes = std::size_t{2} << 20U;
constexpr std::size_t kMaxErrorMessageBytes = std::size_t{64} << 10U;
constexpr std::size_t kMaxReportedReadingBytes = std::size_t{512} << 10U;
/// For the event log's samples, the other slots of a block and the fixed fields.
constexpr std::size_t kReservedBytes = std::size_t{384} << 10U;

static_assert(kMaxCompletionBytes + kReservedBytes <= site::kMaxRecordBytes);
static_assert(protocol::kMaxRequestBytes + kMaxErrorMessageBytes + kMaxReportedReadingBytes <=
              kMaxCompletionBytes);

/// Saves a typical completion one encoding. False if it has a part whose size needs that.
bool is_far_below_limit(const state::Completion& completion) {
  constexpr std::size_t kFixedBytes = 256;
  std::size_t byte_count = kFixedBytes + completion.description.size() + completion.output.size() +
                           completion.shadow_writes.size() + completion.samples.size();
  for (const state::FiringBatch& batch : completion.batches) {
    const std::optional<state::EpisodeLink>& link = batch.episode;
    if (link && link->extension != state::LinkExtension()) {
      return false;
    }
    byte_count += batch.children.size() +
                  (state::kMaxBatchSize *
                   (kFixedBytes + batch.lineage.options.size() + (link ? link->key.size() : 0)));
  }
  return completion.unpacked_children.empty() && completion.arming_changes.empty() &&
         byte_count <= kMaxCompletionBytes;
}

}  // namespace

std::optional<Error> check_completion_size(const state::Completion& completion,
                                           ByteWriter& scratch) {
  if (is_far_below_limit(completion)) [[likely]] {
    return std::nullopt;
  }
  std::size_t byte_count = encode_temporary(completion, scratch).size();
  // A child that is unpacked, or in a snapshot, has its own copy of its batch's header.
  for (const state::FiringBatch& batch : completion.batches) {
    encode_temporary(batch.lineage, scratch);
    encode_to(scratch, batch.episode);
    byte_count += (std::popcount(batch.indexes) - 1) * scratch.size();
  }
  if (byte_count <= kMaxCompletionBytes) {
    return std::nullopt;
  }
  return Error{
      Reason::kLimitExceeded,
      fmt::format("the arguments, result and children exceed {} bytes", kMaxCompletionBytes)};
}

void shorten_message(std::string& message) {
  constexpr std::string_view kEllipsis = "...";
  constexpr std::ptrdiff_t kKeptBytes = (kMaxErrorMessageBytes - kEllipsis.size()) / 2;
  if (message.size() <= kMaxErrorMessageBytes) {
    return;
  }
  auto first = message.begin() + kKeptBytes;
  while (first != message.begin() && !program::is_character_start(*first)) {
    --first;
  }
  const auto last =
      std::find_if(message.end() - kKeptBytes, message.end(), program::is_character_start);
  message.replace(first, last, kEllipsis);
}

program::UsedReadings select_reported_readings(program::UsedReadings readings) {
  readings.keep_earliest(kMaxReportedReadingBytes);
  return readings;
}

}  // namespace firmdb::txn
