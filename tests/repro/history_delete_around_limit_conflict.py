"""As history_delete_around_range_conflict, but each read stops at its LIMIT.

Expected: the block commits.
Got: a conflict. The row count of such a read does not show that none of its rows was deleted and freed.
Control: the leader does not change.
"""

from harness import run_case
from history_delete_around_range_conflict import commit_beside_deletes

run_case(lambda case: commit_beside_deletes(case, " ORDER BY id LIMIT 1"))
