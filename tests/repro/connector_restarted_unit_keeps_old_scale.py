"""docs/connectors.md: phasors are volts or amperes, from any format, and a change of configuration is followed.

Trigger:  a spontaneous UDP sender restarts in 5 s with another phasor factor. Like a restarted openPDC, it has no
          earlier configuration and so sets no change bit. Its next periodic CFG-2 frame is due 6 s later.
Expected: the voltage is missing until then, or the true 130 kV.
Got:      the connector keeps a configuration through a silence of up to 55 s. 65 kV is stored as valid, and sheds load.
Control:  the sender restarts with the same factor.
"""

import socket
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

MAPPING = f"{support.PHASOR_MAPPING}listen_port = {support.PMU_PORT}\n"
ADDRESS = ("127.0.0.1", support.PMU_PORT)


def check_scale(case: Case) -> None:
    client = support.start_phasor_feed(case, MAPPING)
    unit, sender = support.PhasorUnit(), socket.socket(type=socket.SOCK_DGRAM)

    def send_frames(duration_seconds: int) -> list | None:
        """Returns the stored voltage afterwards."""
        for _ in range(duration_seconds * unit.FRAMES_PER_SECOND):
            unit.send_next_datagram(sender, ADDRESS)
        return support.query_rows(case, client, support.VOLTAGE_QUERY)

    unit.volts_per_step = 5
    sender.sendto(unit.encode_configuration(), ADDRESS)
    assert send_frames(2) == [(130_000,)]
    time.sleep(5)
    unit.volts_per_step = 5 if case.is_control else 10
    rows = send_frames(6)
    trips = support.query_rows(case, client, "SELECT breaker FROM breaker_command")
    if rows not in (None, [(130_000,)]) or trips:
        raise PromiseBroken(f"6 s after the restart, 130000 V is stored as {rows}; tripped breakers: {trips}")
    sender.sendto(unit.encode_configuration(), ADDRESS)
    assert send_frames(2) == [(130_000,)]


run_case(check_scale)
