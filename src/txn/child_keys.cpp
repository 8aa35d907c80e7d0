#include "txn/child_keys.h"

#include <xxhash.h>

#include "state/action_key.h"

namespace firmdb::txn {

bool ChildKeyBuilder::assign_key(const program::Trigger& trigger,
                                 std::optional<state::EpisodeLink>& link) {
  const state::RetryScope& scope = root_.episode->extension.retry;
  link->action_key = make_key(trigger);
  if (!root_.probe) {
    // The child of a rule on a durable table belongs to the root's write, which no retry repeats.
    return !trigger.rule.empty() || scope.allows_start(link->action_key);
  }
  const std::optional<state::KeyState> state = scope.find_state(link->action_key);
  link->extension.is_result_unknown = state == state::KeyState::kUnknown;
  // Any other child may be the only one that still sees the overload, such as a second stage.
  if (!scope.is_incomplete &&
      (state == state::KeyState::kFailed || state == state::KeyState::kRunning)) {
    link.reset();
  }
  return true;
}

Bytes ChildKeyBuilder::make_key(const program::Trigger& trigger) {
  using enum state::ActionKeyKind;
  const program::Invocation& call = trigger.invocation;
  state::ActionKey key{trigger.idempotency_key.empty() ? kProcedure : kExplicit,
                       trigger.site.value_or(default_site_), call.procedure,
                       trigger.idempotency_key};
  // A rule on a durable table fires once for each row.
  if (key.kind == kExplicit ||
      (trigger.rule.empty() && !shape_.repeated_procedures.contains(call.procedure))) {
    return Bytes(encode_temporary(key, scratch_));
  }
  Bytes arguments(encode_temporary(call.arguments, scratch_));
  key.kind = arguments.size() > program::kMaxIdempotencyKeyBytes ? kArgumentHash : kArguments;
  if (key.kind == kArgumentHash) {
    XXH128_canonical_t hash;
    XXH128_canonicalFromHash(&hash, XXH3_128bits(arguments.data(), arguments.size()));
    arguments.assign(std::begin(hash.digest), std::end(hash.digest));
  }
  key.value = arguments;
  Bytes encoded(encode_temporary(key, scratch_));
  key.number = call_counts_[encoded]++;
  return key.number == 0 ? encoded : Bytes(encode_temporary(key, scratch_));
}

}  // namespace firmdb::txn
