// Checks that each shed changed exactly the keys of its stages, at all sites or at none.
#include "bench/record/sheds.h"

#include "bench/checker/passes.h"

namespace firmdb::checker {
namespace {

void check_shed(const Context& context, const bench::ShedRecord& shed) {
  const bench::AnswerRecord& answer = shed.answer;
  const auto find_changes = [&](const bench::SiteRecord& site) {
    const auto found =
        std::ranges::find(site.shed_changes, answer.id, &bench::ShedChanges::transaction);
    return found != site.shed_changes.end() ? &*found : nullptr;
  };
  const bench::RunRecord& sites = context.history.sites;
  const bool is_answered_commit = answer.status == Status::kCommitted;
  const bool has_committed = is_answered_commit || (answer.status == Status::kOutcomeUnknown &&
                                                    std::ranges::any_of(sites, find_changes));
  const std::uint32_t expected_count =
      has_committed ? bench::count_shed_keys(context.trace.workload) : 0;
  if (is_answered_commit && shed.row_count != expected_count * sites.size()) {
    context.violations.add_violation(ViolationKind::kSerializability, "shed {} reported {} rows",
                                     to_string(answer.id), shed.row_count);
  }
  if (answer.answered_at > shed.start + bench::kShedTimeout + kAnswerGrace &&
      context.trace.workload.faults.empty()) {
    context.violations.add_violation(ViolationKind::kTimeliness, "shed {} was answered late",
                                     to_string(answer.id));
  }
  for (const bench::SiteRecord& site : sites) {
    const bench::ShedChanges* const changes = find_changes(site);
    const std::uint32_t row_count = changes != nullptr ? changes->row_count : 0;
    if (row_count != expected_count && site.missed_record_count == 0) {
      context.violations.add_violation(ViolationKind::kAtomicity,
                                       "shed {} changed {} keys of site {}, instead of {}",
                                       to_string(answer.id), row_count, site.site, expected_count);
    }
    if (changes != nullptr && (changes->wrong_row_count > 0 || changes->number != shed.number ||
                               (is_answered_commit && changes->timestamp != answer.timestamp))) {
      context.violations.add_violation(
          ViolationKind::kSerializability,
          "shed {} has a wrong key, value, timestamp or order among its changes at site {}",
          to_string(answer.id), site.site);
    }
  }
}

}  // namespace

void check_sheds(const Context& context) {
  absl::flat_hash_set<TransactionId> ids;
  for (const bench::SiteRecord& site : context.history.sites) {
    for (const bench::ShedRecord& shed : site.sheds) {
      ids.insert(shed.answer.id);
      check_shed(context, shed);
    }
  }
  if (const std::size_t count = bench::list_shed_times(context.trace.workload).size();
      ids.size() != count) {
    context.violations.add_violation(ViolationKind::kTimeliness, "{} of {} sheds have an answer",
                                     ids.size(), count);
  }
  for (const bench::SiteRecord& site : context.history.sites) {
    for (const bench::ShedChanges& changes : site.shed_changes) {
      if (!ids.contains(changes.transaction) && site.missed_record_count == 0) {
        context.violations.add_violation(
            ViolationKind::kSerializability,
            "transaction {} is no shed, but changed the shed column at site {}",
            to_string(changes.transaction), site.site);
      }
    }
  }
}

}  // namespace firmdb::checker
