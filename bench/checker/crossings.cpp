// Compares the firings of the threshold rule with the writes that cross its threshold in the
// replay.
#include "bench/checker/replay_plan.h"

namespace firmdb::checker {
namespace {

auto to_tuple(const bench::CrossingRecord& crossing) {
  return std::tuple(crossing.parent, crossing.key, crossing.old_used, crossing.new_used);
}

}  // namespace

void check_crossings(const Context& context, std::vector<bench::CrossingRecord> expected) {
  std::vector<bench::CrossingRecord> fired;
  for (const bench::SiteRecord& record : context.history.sites) {
    fired.insert(fired.end(), record.crossings.begin(), record.crossings.end());
  }
  std::ranges::sort(fired, {}, to_tuple);
  std::ranges::sort(expected, {}, to_tuple);
  const auto report_difference = [&](const auto& present, const auto& absent, auto report) {
    std::vector<bench::CrossingRecord> difference;
    std::ranges::set_difference(present, absent, std::back_inserter(difference), {}, to_tuple,
                                to_tuple);
    for (const bench::CrossingRecord& crossing : difference) {
      report(crossing, fmt::format("transaction {} at key {} of site {}, with used from {} to {}",
                                   to_string(crossing.parent), crossing.key.index,
                                   crossing.key.site, crossing.old_used, crossing.new_used));
    }
  };
  report_difference(fired, expected, [&](const auto& /*crossing*/, const std::string& write) {
    context.violations.add_violation(
        ViolationKind::kCausality, "the threshold rule fired for {}, which is no further crossing",
        write);
  });
  report_difference(expected, fired, [&](const auto& crossing, const std::string& write) {
    if (context.history.sites[crossing.parent.get_home()].missed_record_count == 0) {
      context.violations.add_violation(ViolationKind::kCausality,
                                       "the threshold rule did not fire for {}", write);
    }
  });
}

}  // namespace firmdb::checker
