// A clean history, which each test corrupts in one way.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>

#include "bench/checker/checker.h"
#include "tests/checker/serial_database.h"

namespace firmdb::checker {

using namespace std::chrono_literals;
using bench::FiredRecord;
using bench::SubmittedRecord;
using testing::Contains;
using testing::ContainsRegex;
using testing::IsEmpty;

class CheckerTest : public testing::Test {
 public:
  CheckerTest() {
    std::ifstream file(WORKLOAD_PATH);
    const TraceSource source{.workload_text = {std::istreambuf_iterator<char>(file), {}},
                             .seed = 1};
    trace = regenerate_trace(source);
    history = run_serially(trace, Coupling::kParallel);
    history.source = source;
  }

  /// Each example as "kind: message".
  [[nodiscard]] std::vector<std::string> list_violations() const {
    std::vector<std::string> lines;
    for (const auto& [kind, message] : check_history(trace, history).examples) {
      lines.push_back(std::string(kViolationNames[static_cast<std::size_t>(kind)]) + ": " +
                      message);
    }
    return lines;
  }

  void expect_violation(const std::string& pattern) const {
    EXPECT_THAT(list_violations(), Contains(ContainsRegex(pattern)));
  }

  template <typename Records, typename Predicate>
  static auto& find_record(Records& records, Predicate predicate) {
    return records.at(std::ranges::find_if(records, predicate) - records.begin());
  }

  /// The first commit in `records` after warm-up.
  template <typename Record>
  static Record& find_commit(std::vector<Record>& records) {
    return find_record(records, [](const Record& record) {
      return record.answer.status == Status::kCommitted && record.answer.decided_at > 0s;
    });
  }

  /// An action without children at site 0 that ended with `reason`.
  FiredRecord& find_action(Reason reason = Reason::kNone) {
    return find_record(get_site().actions, [&](const FiredRecord& action) {
      return action.answer.reason == reason && trace.actions[action.subject].child_count == 0;
    });
  }

  bench::SiteRecord& get_site() { return history.sites[0]; }

  static void erase_changes(bench::SiteRecord& site, TransactionId id) {
    std::erase_if(site.changes,
                  [&](const bench::ChangeRecord& change) { return change.transaction == id; });
  }

  template <typename Record>
  static void erase_record(std::vector<Record>& records, const Record& record) {
    records.erase(records.begin() + (&record - records.data()));
  }

  bench::Trace trace;
  History history;
};

}  // namespace firmdb::checker
