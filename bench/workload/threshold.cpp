// Places the initial values of some keys just below KeySpec::get_threshold().
#include "bench/workload/generation.h"

namespace firmdb::bench {
namespace {

constexpr double kCrossingWriteRatio = 0.001;
/// Bounds the draws if few keys are written.
constexpr std::uint64_t kMaxDrawsPerKey = 100;

}  // namespace

// Keys are drawn by their writes, so the busiest ones cross too, and each at a uniform point of
// its history.
void generate_initial_values(Trace& trace) {
  const KeySpec& spec = trace.workload.keys;
  if (!spec.has_threshold_rule && !trace.workload.actions.selects_used) {
    return;
  }
  std::map<KeyId, std::int64_t> totals;
  std::vector<const Action*> additions;
  std::uint64_t write_count = 0;
  for (const Event& event : trace.events) {
    const Rule& rule = trace.rules[event.rule];
    for (const Action& action :
         std::span(trace.actions)
             .subspan(rule.first_action, rule.rolls_back ? 0 : rule.action_count)) {
      write_count += action.keys.size();
      if (action.kind == ActionKind::kGuardedUpdate && action.amount > 0) {
        additions.push_back(&action);
        absl::c_for_each(action.keys, [&](KeyId key) { totals[key] += action.amount; });
      }
    }
  }
  const auto key_count =
      static_cast<std::uint64_t>(std::ceil(kCrossingWriteRatio * static_cast<double>(write_count)));
  Random random(trace.seed, Stream::kInitialValues);
  for (std::uint64_t draw_count = 0; !additions.empty() && trace.initial_used.size() < key_count &&
                                     draw_count < kMaxDrawsPerKey * key_count;
       ++draw_count) {
    const KeyList& keys = additions[random.draw_index(additions.size())]->keys;
    const KeyId key = keys[random.draw_index(keys.size())];
    trace.initial_used.try_emplace(key, spec.get_threshold() - 1 - random.draw_index(totals[key]));
  }
}

}  // namespace firmdb::bench
