#include <gtest/gtest.h>

#include "state/snapshot.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

using namespace std::chrono_literals;

struct EventFixture : StateFixture {
  /// Applies one entry with `count` firings and their outcomes.
  void finish_firings(Criticality criticality, int count, const std::string& procedure = "",
                      const Verdict& verdict = {Status::kCommitted}) {
    ByteWriter entry;
    for (int index = 0; index < count; ++index) {
      const TransactionId id{std::uint64_t{1} << (2 * kSiteBits), ++firing_count};
      const Description description{{.id = id, .criticality = criticality, .procedure = procedure}};
      encode_alternative<Record>(entry, Firing{id, encode_bytes(description)});
      encode_alternative<Record>(entry, FinishRecord{id, verdict});
    }
    encode_alternative<Record>(entry, ClockRecord());
    StateObserver observer;
    state.apply_records(entry.get_view(), observer);
  }

  void stage_change(std::uint64_t change_id, bool is_first, const std::string& name) {
    apply_record(RuleChangeBatch{
        change_id, is_first, {encode_bytes(RuleChangeEvent{.change = {.name = name}})}});
  }

  void commit_change(std::uint64_t change_id) {
    const CatalogHead head{.version = state.catalog.get_version() + 1, .change_ids = {change_id}};
    apply_record(CatalogChunk{state.catalog.get_end(), "x", head});
    apply_record(ClockRecord());
  }

  void restore_from(EventFixture& source) {
    SnapshotWriter writer(source.state);
    for (bool is_last = false; !is_last;) {
      ByteWriter chunk;
      is_last = writer.write_chunk(chunk);
      ASSERT_TRUE(restore_chunk(state, chunk.get_view()));
    }
  }

  [[nodiscard]] std::vector<Bytes> list_events(EventLogKind kind) const {
    std::vector<Bytes> events;
    for (RecordMerger merger = state.events.get_ring(kind).read_events(0);
         const std::optional<NumberedRecord> event = merger.peek_record(); merger.pop_record()) {
      events.emplace_back(event->bytes);
    }
    return events;
  }

  [[nodiscard]] std::map<std::string, int> count_procedures() const {
    std::map<std::string, int> counts;
    for (const Bytes& event : list_events(EventLogKind::kFirings)) {
      const ByteView outcome = decode_bytes<FiringEvent>(event).value().outcome;
      ++counts[decode_bytes<Outcome>(outcome).value().info.procedure];
    }
    return counts;
  }

  [[nodiscard]] std::string list_changed_names() const {
    std::string names;
    for (const Bytes& event : list_events(EventLogKind::kRuleChanges)) {
      names += decode_bytes<RuleChangeEvent>(event).value().change.name;
    }
    return names;
  }

  std::uint64_t firing_count = 0;
};

TEST(EventStore, EventsSurviveTenMillionLaterTransactionsAndASnapshot) {
  EventFixture source;
  source.apply_record(EventPolicy{15, 4096, 1h});
  source.finish_firings(15, 10);
  const std::vector<Bytes> events = source.list_events(EventLogKind::kFirings);
  ASSERT_EQ(events.size(), 10);
  for (int count = 0; count < 100'000; ++count) {
    source.finish_firings(14, 100);
  }
  EventFixture restored;
  restored.restore_from(source);
  EXPECT_EQ(restored.list_events(EventLogKind::kFirings), events);
  EXPECT_EQ(restored.state.events.policy, source.state.events.policy);
}

TEST(EventStore, LoweredLimitEvictsInBoundedStepsAndFreesBlocks) {
  EventFixture fixture;
  fixture.apply_record(EventPolicy{0, 1U << 30U, 1h});
  fixture.finish_firings(0, 10'000);
  fixture.apply_record(EventPolicy{0, 4096, 1h});
  fixture.apply_record(ClockRecord());
  const EventRing& ring = fixture.state.events.firings;
  EXPECT_EQ(ring.get_totals().evicted_by_size_count, 256);
  while (fixture.state.events.needs_maintenance({})) {
    fixture.apply_record(ClockRecord());
  }
  EXPECT_NEAR(static_cast<double>(ring.get_byte_count()), 4046, 50);
  EXPECT_GT(ring.get_records().share_blocks().front()->sequences.front(), 8000);
}

TEST(EventStore, RoutineThenLessCriticalThenFrequentEventsAreEvictedFirst) {
  using Counts = std::map<std::string, int>;
  const Verdict failure{Status::kAborted, {Reason::kStaleReading}};
  EventFixture source;
  source.apply_record(EventPolicy{10, 8000, 1h, {}, true});
  source.finish_firings(15, 2, "rare", failure);
  source.finish_firings(10, 2, "minor", failure);
  source.finish_firings(15, 500, "healthy");
  source.finish_firings(15, 500, "unused", {Status::kAborted, {Reason::kNotNeeded}});
  Counts counts = source.count_procedures();
  EXPECT_EQ(counts["rare"] + counts["minor"], 4);
  EXPECT_EQ(source.state.events.firings.get_totals().evicted_finding_count, 0);

  EventFixture restored;
  restored.restore_from(source);
  for (EventFixture* fixture : {&source, &restored}) {
    fixture->firing_count = 2000;
    fixture->finish_firings(15, 500, "frequent", failure);
  }
  counts = source.count_procedures();
  EXPECT_EQ(counts, (Counts{{"frequent", counts["frequent"]}, {"rare", 2}}));
  EXPECT_EQ(source.state.events.firings.get_totals().evicted_finding_count,
            502 - counts["frequent"]);
  EXPECT_EQ(restored.list_events(EventLogKind::kFirings),
            source.list_events(EventLogKind::kFirings));
}

TEST(EventStore, OnlyTheBatchesOfACommittedVersionBecomeEvents) {
  EventFixture source;
  source.apply_record(EventPolicy{{}, 4096, 1h});
  source.stage_change(1, true, "x");
  source.commit_change(2);
  source.stage_change(3, true, "y");
  source.stage_change(3, true, "a");
  source.stage_change(3, false, "b");
  source.commit_change(3);
  source.stage_change(4, true, "c");
  EXPECT_EQ(source.list_changed_names(), "a");

  EventFixture restored;
  restored.restore_from(source);
  restored.commit_change(4);
  restored.apply_record(ClockRecord());
  EXPECT_EQ(restored.list_changed_names(), "abc");
}

}  // namespace
}  // namespace firmdb::state
