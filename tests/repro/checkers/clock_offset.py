"""Shifts the wall clocks of nodes with Debian's libfaketime, and checks that an expired sample is not used."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from harness import Case, PromiseBroken

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s')
"""


def set_clock_offset(directory: Path, offset_seconds: float) -> dict[str, str]:
    """Returns the environment of processes that follow the offset. Running ones do so within 1 s."""
    (directory / "next_offset").write_text(f"{offset_seconds:+}\n")
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str((directory / "next_offset").rename(directory / "offset")),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def expect_stale_sample(case: Case, client: Any, site: int, sampled_at: datetime) -> str:
    """Publishes a sample that is older than valid_for by the host's clock, and reads it. Needs SCHEMA."""
    try:
        client.publish_readings("flow", [(site, sampled_at)])
        rows = client.execute_sql("SELECT site FROM flow WHERE site = $1", [site], read_only=True).rows
    except case.firmdb.Error as error:
        return f"the sample was not used: {error}"
    if rows:
        age_seconds = (datetime.now(UTC) - sampled_at).total_seconds()
        raise PromiseBroken(f"a read committed with a sample of age {age_seconds:.1f} s, although valid_for is 1 s")
    return "the sample was not stored"
