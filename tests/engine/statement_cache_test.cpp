#include "shard/statement_cache.h"

#include <gmock/gmock.h>

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

class StatementCacheTest : public testing::Test, public BackgroundExecutor {
 public:
  void submit_work(std::function<void()> work, std::function<void()> completion) override {
    work();
    completions.push_back(std::move(completion));
  }

  /// Queues the statement if it is not compiled.
  bool is_compiled(int number, Criticality criticality = 0, Duration timeout = 1s) {
    return cache.find_statement(catalog, "SELECT " + std::to_string(number), criticality,
                                WallTime(timeout)) != nullptr;
  }

  void finish_newest_compilation() {
    const auto completion = std::move(completions.back());
    completions.pop_back();
    completion();
  }

  Instant now;
  txn::CatalogPointer catalog = std::get<0>(sql::compile_catalog({}));
  std::vector<std::function<void()>> completions;
  StatementCache cache{*this, now};
};

TEST_F(StatementCacheTest, CriticalStatementWaitsForNoLessCriticalOne) {
  for (int number = 0; number < 2000; ++number) {
    is_compiled(number);
  }
  is_compiled(-1, kMaxCriticality);
  finish_newest_compilation();
  EXPECT_TRUE(is_compiled(-1));
}

TEST_F(StatementCacheTest, CompilesByCriticalityThenDeadlineAndSkipsOverdueStatements) {
  is_compiled(-1, kMaxCriticality);
  is_compiled(-2, kMaxCriticality);
  is_compiled(4, 1, 100ms);
  is_compiled(3, 5, 900ms);
  is_compiled(2, 5, 800ms);
  is_compiled(1, 0);
  is_compiled(1, 9);
  is_compiled(0, 12, 1ms);
  now.wall += 2ms;
  finish_newest_compilation();
  for (int number = 1; number <= 4; ++number) {
    EXPECT_FALSE(is_compiled(number));
    finish_newest_compilation();
    EXPECT_TRUE(is_compiled(number));
  }
}

}  // namespace
}  // namespace firmdb::shard
