// A ShardState with one-column integer rows, driven by log records.
#pragma once

#include "state/row_edit.h"
#include "state/shard_state.h"

namespace firmdb::state {

struct TestWrite {
  Bytes key;
  program::AssignmentKind kind = program::AssignmentKind::kSet;
  std::int64_t operand = 0;
};

struct StateFixture {
  ShardState state{0, EngineOptions()};

  static AttemptId make_id(std::uint64_t sequence) { return {1, Term{1}, sequence}; }

  template <typename Body>
  void apply_record(const Body& body) {
    StateObserver observer;
    state.apply_entry(encode_bytes(Record(body)), observer);
  }

  void put_row(ByteView key, std::int64_t value) {
    apply_record(ReadingRecord{key, encode_bytes(Row{value}), Timestamp{1}});
  }

  static Vote make_vote(std::uint64_t sequence, std::uint64_t proposal,
                        const std::vector<TestWrite>& writes,
                        std::optional<GuardShare> guard = {}) {
    std::deque<Bytes> payloads;
    SiteWork work;
    for (const TestWrite& write : writes) {
      payloads.push_back(
          encode_bytes(std::vector{program::Assignment{0, write.kind, write.operand}}));
      work.rows.push_back({write.key, program::WriteKind::kUpdate, payloads.back()});
    }
    if (guard) {
      work.guards.push_back(*guard);
    }
    return {{make_id(sequence), {0, sequence}}, Timestamp{proposal}, false, encode_bytes(work)};
  }

  void log_vote(const Vote& vote) { apply_record(VoteRecord{encode_bytes(vote)}); }

  void commit_attempt(std::uint64_t sequence, std::uint64_t timestamp) {
    apply_record(ResolveRecord{make_id(sequence), {}, Timestamp{timestamp}});
  }

  void abort_attempt(std::uint64_t sequence) { apply_record(ResolveRecord{make_id(sequence)}); }

  [[nodiscard]] std::optional<std::int64_t> get_value(ByteView key) const {
    const RowEntry* row = state.rows.find_row(key);
    return row != nullptr ? read_integer(row->get_latest_row(), 0) : std::nullopt;
  }
};

}  // namespace firmdb::state
