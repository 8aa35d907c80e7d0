// Background work through an Endpoint.
#include <future>

#include "net/worker_pool.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

using WorkerPoolTest = EndpointTest;

TEST_F(WorkerPoolTest, CriticalTaskDoesNotWaitForMinorOnes) {
  TestProcess& node = start_node(kFirstNode);
  Endpoint& endpoint = node.endpoint;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future().share();
  std::atomic<int> timeout_count = 0;
  int open_count = 0;
  const auto complete = [&] {
    if (--open_count == 0) {
      endpoint.stop();
    }
  };
  const auto wait_for_release = [&] {
    timeout_count +=
        released.wait_for(std::chrono::seconds(20)) == std::future_status::ready ? 0 : 1;
  };
  for (std::size_t count = 0; count < WorkerPool::kSharedThreadCount + 2; ++count) {
    ++open_count;
    endpoint.submit_request_work(0, wait_for_release, complete);
  }
  ++open_count;
  endpoint.submit_request_work(1, [&] { release.set_value(); }, complete);
  endpoint.run(node);
  EXPECT_EQ(timeout_count, 0);
}

TEST_F(WorkerPoolTest, ExclusiveCallsOverlapNoFunctionOfTheLoop) {
  constexpr int kWorkerCount = 3;
  constexpr int kCallCount = 300;
  TestProcess& node = start_node(kFirstNode);
  Endpoint& endpoint = node.endpoint;
  std::atomic<bool> is_entered = false;
  std::atomic<int> overlap_count = 0;
  const auto use_state = [&] {
    overlap_count += is_entered.exchange(true) ? 1 : 0;
    std::this_thread::sleep_for(std::chrono::microseconds(10));
    is_entered = false;
  };
  std::function<void()> repeat_on_loop = [&] {
    use_state();
    endpoint.post(repeat_on_loop);
  };
  endpoint.post(repeat_on_loop);
  int call_count = 0;
  int open_count = kWorkerCount;
  const auto make_calls = [&] {
    for (int count = 0; count < kCallCount; ++count) {
      endpoint.run_exclusively([&] {
        use_state();
        ++call_count;
      });
    }
  };
  for (int count = 0; count < kWorkerCount; ++count) {
    endpoint.submit_work(make_calls, [&] {
      if (--open_count == 0) {
        endpoint.stop();
      }
    });
  }
  endpoint.run(node);
  EXPECT_EQ(call_count, kWorkerCount * kCallCount);
  EXPECT_EQ(overlap_count, 0);
}

TEST_F(WorkerPoolTest, StopEndsTheWaitForAnExclusiveCall) {
  TestProcess& node = start_node(kFirstNode);
  Endpoint& endpoint = node.endpoint;
  bool has_returned = false;
  endpoint.submit_work(
      [&] {
        for (bool has_run = true; has_run;) {
          has_run = false;
          endpoint.run_exclusively([&] {
            has_run = true;
            endpoint.stop();
          });
        }
        has_returned = true;
      },
      [] {});
  endpoint.run(node);
  EXPECT_TRUE(has_returned);
}

}  // namespace
}  // namespace firmdb::net
