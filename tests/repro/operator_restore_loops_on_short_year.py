"""and CHANGELOG.md: for dates with a short year, "stored definitions and backups keep their values".

Needs $FIRMDB_OLD_BUILD, a build of commit 5550092.
Trigger:  a procedure of the old build has its body in single quotes, with a dozen text literals and then
          '25-01-01' as a text and as a date.
Expected: its backup restores.
Got:      `firmdb restore` never ends. The error's position ignores the doubled quotes, so it pads the
          text again and again. If both are dates, the restore fails instead.
Control:  the body is in dollar quotes.
"""

import os
import subprocess
from pathlib import Path

from harness import Case, PromiseBroken, expect_equal, run_case

BODY = (
    "BEGIN IF zone IN ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k', 'l') THEN "
    "a := '25-01-01'; b := '25-01-01'; END IF; END"
)


def check_restore(case: Case) -> str:
    body = f"$${BODY}$$" if case.is_control else "'{}'".format(BODY.replace("'", "''"))
    call = ("sql", "--csv", "-c", "CALL get_dates('a', NULL, NULL)")
    source = case.create_cluster(site_count=1)
    source.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    source.start_nodes(*source.nodes)
    source.wait_until_healthy()
    source.run_command(
        "sql", "-c", f"CREATE PROCEDURE get_dates(zone text, OUT a text, OUT b timestamptz) LANGUAGE plpgsql AS {body}"
    ).check_returncode()
    result = source.run_command(*call).stdout
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    try:
        expect_equal(
            "the restore's exit code", target.run_command("restore", backup_file, timeout_seconds=20).returncode, 0
        )
    except subprocess.TimeoutExpired:
        raise PromiseBroken("the restore of one procedure did not end within 20 s") from None
    expect_equal("the restored procedure's result", target.run_command(*call).stdout, result)
    return "the backup restored"


run_case(check_restore)
