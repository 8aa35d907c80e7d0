"""`firmdb credentials --help`: "init and issue never replace an existing file".

Trigger:  ca.crt was moved to a node instead of copied. `firmdb credentials init` runs again, as when adding a site.
Expected: it fails, or at least keeps ca.key.
Got:      it exits with 0 and replaces the only copy of ca.key, without which `issue`, `renew` and `rotate` fail.
Control:  ca.crt stays.
"""

from harness import Case, PromiseBroken, run_case


def check_initialization(case: Case) -> str:
    cluster = case.create_cluster(site_count=1)
    directory = cluster.root / "credentials"
    key = (directory / "ca.key").read_text()
    if not case.is_control:
        (directory / "ca.crt").rename(case.root / "ca.crt")
    result = cluster.run_command("credentials", "init")
    if (directory / "ca.key").read_text() != key:
        raise PromiseBroken(f"init exited with {result.returncode} and replaced ca.key")
    return "ca.key is unchanged"


run_case(check_initialization)
