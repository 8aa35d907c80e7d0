"""The client answers by deadline + 20 ms if its process is scheduled; a publication may have any number of rows.

Trigger: no fault. A C++ client publishes 1,000,000 rows in one call, and then makes a call with a 50 ms timeout.
Expected: some answer within 70 ms.
Got: it takes up to about a second, because the I/O thread encodes and routes the whole publication in one step.
Control: 1,000 rows. Needs g++, and the installed C++ client: pass `--prefix DIRECTORY`, or the script runs `cmake
--install` on the build.
"""

import subprocess

from checkers.cpp_client import compile_program
from harness import PromiseBroken, run_case

PROGRAM = r"""
#include <firmdb/blocking.h>
#include <iostream>
int main(int, char** arguments) {
  using namespace std::chrono_literals;
  const auto client = std::get<0>(firmdb::Client::connect({.cluster_file = arguments[1]}));
  const firmdb::BlockingClient blocking(*client);
  blocking.publish_readings("flow", {{0, 0, client->get_site_time()}});
  std::vector<firmdb::Row> rows;
  for (int id = std::stoi(arguments[2]); id > 0; --id) {
    rows.push_back({0, id, client->get_site_time()});
  }
  client->publish_readings("flow", std::move(rows), {});
  const auto start = std::chrono::steady_clock::now();
  blocking.execute_sql("SELECT 1", {}, {.timeout = 50ms, .criticality = 15});
  std::cout << (std::chrono::steady_clock::now() - start) / 1ms;
}
"""


def check_answer_times(case):
    program = compile_program(case, PROGRAM)
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions("""
CREATE TABLE flow (site int, id int, at timestamptz, PRIMARY KEY (site, id))
                                                  WITH (site_column = site, time_column = at, valid_for = '30 s')""")
    command = [program, cluster.file, "1000" if case.is_control else "1000000"]
    times_ms = [int(subprocess.check_output(command, timeout=30)) for _ in range(3)]
    if min(times_ms) > 120:
        raise PromiseBroken(f"answers to calls with a 50 ms timeout took {times_ms} ms")
    return f"answers took {times_ms} ms"


run_case(check_answer_times)
