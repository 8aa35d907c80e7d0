#include "txn/child_keys.h"

#include <xxhash.h>

#include "state/action_key.h"
#include "txn/key_matching.h"

namespace firmdb::txn {

bool is_counted_child(const Transaction& parent, const program::Trigger& trigger) {
  return (!trigger.is_shadow || parent.lineage.is_shadow()) &&
         (!trigger.error || trigger.contingency);
}

ChildKeyBuilder::ChildKeyBuilder(const Transaction& root, SiteId default_site, ByteWriter& scratch)
    : root_(root),
      shape_(get_retry_shape(*root.catalog, root.info.procedure)),
      default_site_(default_site),
      scratch_(scratch) {
  if (const state::RetryScope& scope = root.episode->extension.retry; scope.is_fixed) {
    for (const program::Trigger& trigger : root.attempt.run->effects.triggers) {
      retry_keys_.push_back(is_counted_child(root, trigger) ? make_key(trigger) : Bytes());
    }
    match_changed_keys(scope, retry_keys_);
    match_replaced_procedure(scope, shape_, retry_keys_);
  }
}

bool ChildKeyBuilder::assign_key(const program::Trigger& trigger,
                                 std::optional<state::EpisodeLink>& link) {
  const state::RetryScope& scope = root_.episode->extension.retry;
  link->action_key = scope.is_fixed
                         ? retry_keys_.at(&trigger - root_.attempt.run->effects.triggers.data())
                         : make_key(trigger);
  // The child of a rule on a durable table belongs to the root's write, which no retry repeats.
  return root_.probe || !trigger.rule.empty() || scope.allows_start(link->action_key);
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
