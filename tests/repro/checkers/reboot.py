"""Lets the nodes of a script see a reboot of their machine."""

import tempfile
import uuid
from collections.abc import Callable
from pathlib import Path

from harness import replace_system_file


def replace_boot_id() -> Callable[[], None]:
    """Returns a function after which the nodes that start have a new boot id. Call it before starting a thread."""
    path = Path("/proc/sys/kernel/random/boot_id")

    def change_boot_id() -> None:
        path.write_text(f"{uuid.uuid4()}\n")

    with tempfile.NamedTemporaryFile() as replacement:
        replace_system_file(str(path), Path(replacement.name))
    change_boot_id()
    return change_boot_id
