"""Every committed row can be read, followed and scanned.

Trigger: a C++ client stores a Latin-1 string as a text parameter. SQL text, COPY and the gateway reject such bytes.
Expected: the write fails, or Python can read the row.
Got: it commits. In Python, SELECT and scan_table of that table raise UnicodeDecodeError, and a follower of the
site's changes dies at that record after every restart.
Control: the string is UTF-8. Needs g++, and the installed C++ client: pass `--prefix DIRECTORY`, or the script runs
`cmake --install` on the build.
"""

import subprocess

from checkers.cpp_client import compile_program
from harness import expect_equal, run_case

PROGRAM = r"""
#include <firmdb/blocking.h>
int main(int, char** arguments) {
  const auto connected = firmdb::Client::connect({.cluster_file = arguments[1]});
  firmdb::BlockingClient(*std::get<0>(connected)).execute_sql("INSERT INTO bay VALUES (0, 1, $1)",
    {std::string(arguments[2])});
}
"""


def check_readers(case):
    writer = compile_program(case, PROGRAM)
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE bay (site int, id int, name text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    client.follow_changes(cursor="actuator").close()
    subprocess.run([writer, cluster.file, "München".encode("utf-8" if case.is_control else "latin-1")], check=True)
    readers = {
        "SELECT": lambda: client.execute_sql("SELECT * FROM bay"),
        "scan_table": lambda: list(client.scan_table("bay")),
        "follow_changes": lambda: client.follow_changes(cursor="actuator", raise_on_silence=False).read_record(1),
    }
    failed = []
    for name, read_row in readers.items():
        try:
            read_row()
        except UnicodeDecodeError:
            failed.append(name)
    expect_equal("readers that raised UnicodeDecodeError", failed, [])


run_case(check_readers)
