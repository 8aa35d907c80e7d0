"""After `rotate`, `renew` and `retire`, the old certificates are refused.

Needs strace, which kills the command between its two renames.
Trigger:  `firmdb credentials rotate` is killed after it has replaced ca.crt, but not yet ca.key. Repeating it
          says that ca.crt "already has 2 authorities", as it does after a complete step 1. The operator continues.
Expected: the repeated command completes the step, or `renew` or `retire` fails.
Got:      both succeed with their usual messages, but `retire` removes the new authority. The leaked
          administrator's certificate, and the old ca.key, remain valid.
Control:  `rotate` is not killed.
"""

import shutil
import subprocess

from harness import Case, PromiseBroken, run_case


def check_rotation(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    leaked_directory = shutil.copytree(cluster.root, case.root / "leaked")
    program = str(case.build / "bin/firmdb")
    injection = [] if case.is_control else ["strace", "-o", "/dev/null", "-e", "inject=/^rename:signal=KILL:when=2"]
    subprocess.run(
        [*injection, program, "credentials", "rotate", "--cluster", cluster.file],
        capture_output=True,
        check=case.is_control,
    )
    cluster.run_command("credentials", "rotate")
    for step in ("renew", "retire"):
        result = cluster.run_command("credentials", step)
        if result.returncode != 0 and not case.is_control:
            return f"{step} failed: {result.stderr.strip()}"
        result.check_returncode()
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    attempt = subprocess.run(
        [program, "sql", "-c", "CREATE ROLE leftover SUPERUSER", "--cluster", leaked_directory / "cluster.toml"],
        capture_output=True,
        check=False,
    )
    if attempt.returncode == 0:
        raise PromiseBroken("the certificate from before the rotation created an administrator")
    return "the old certificate is refused"


run_case(check_rotation)
