"""Destroying a client ends its operations. No page forbids a client with static storage duration.

Trigger: a C++ program keeps its Client in a global std::unique_ptr, runs one query and returns from main.
Expected: exit code 0.
Got: SIGSEGV or a hang in some runs. OpenSSL's exit handler frees its state before the client's destructor stops its
threads.
Control: main resets the pointer before it returns. Needs g++, and the installed C++ client: pass `--prefix
DIRECTORY`, or the script runs `cmake --install` on the build.
"""

import subprocess

from checkers.cpp_client import compile_program
from harness import PromiseBroken, expect_equal, run_case

RUN_COUNT = 500
PROGRAM = r"""
#include <firmdb/blocking.h>
std::unique_ptr<firmdb::Client> client;
int main(int count, char** arguments) {
  client = std::get<0>(firmdb::Client::connect({.cluster_file = arguments[1]}));
  firmdb::BlockingClient(*client).execute_sql("SELECT 1");
  if (count > 2) {
    client.reset();
  }
}
"""


def check_exit_codes(case):
    program = compile_program(case, PROGRAM)
    command = [program, case.start_cluster(site_count=1, replica_count=3).file] + ["reset"] * case.is_control
    for index in range(RUN_COUNT):
        try:
            expect_equal(f"exit code of run {index}", subprocess.run(command, timeout=15, check=False).returncode, 0)
        except subprocess.TimeoutExpired:
            raise PromiseBroken(f"run {index} did not exit within 15 s") from None


run_case(check_exit_codes)
