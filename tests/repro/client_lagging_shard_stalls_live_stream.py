"""docs/cpp-client.md: a live stream delivers every record, or reports a gap or silence. docs/shards.md: it delivers the
other shards' records when one has failed.

Trigger:  the machine of a site's first shard is cut from all other nodes, but clients still reach it. An operator
          creates a table, and one of its rows is written at the second shard. Then a command commits there.
Expected: the actuator receives the command, as it does while that machine is off.
Got:      nothing for as long as the cut lasts, while the stream stays live. The client asks only the first shard for
          the new table's name, and holds back every later record of the second.
Control:  the machine is off.
"""

import warnings

from checkers.client_support import COMMAND_TABLE, read_records, start_sharded_cluster
from harness import Case, expect_equal, run_case


def check_stream(case: Case) -> str:
    cluster = start_sharded_cluster(case, [1, 2, 1])
    operator, actuator = cluster.connect_client(0), cluster.connect_client(1)
    operator.apply_definitions(COMMAND_TABLE)
    stream = actuator.follow_changes(cursor="bay", raise_on_silence=False)
    operator.execute_sql("INSERT INTO command VALUES (1, 1, 'close')")
    assert stream.read_record(10).row == (1, 1, "close")
    if case.is_control:
        cluster.kill_nodes((1, 0, 0))
    else:
        cluster.cut_links([(1, 0, 0)], [node for node in cluster.nodes if node != (1, 0, 0)])
    warnings.simplefilter("ignore")
    operator.apply_definitions(COMMAND_TABLE.replace("command", "audit"))
    operator.execute_sql("INSERT INTO audit VALUES (1, 1, 'entry')")
    operator.execute_sql("INSERT INTO command VALUES (1, 3, 'open')")
    tables = [change.table for change in read_records(stream, 12)]
    expect_equal(f"the tables of the records (is_live = {stream.is_live})", sorted(tables), ["audit", "command"])
    return "the command was delivered"


run_case(check_stream)
