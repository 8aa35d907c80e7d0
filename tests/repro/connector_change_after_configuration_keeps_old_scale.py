"""docs/connectors.md: phasors are volts or amperes, and after a change of the configuration-change bit, frames wait
for a new CFG-2 frame.

Trigger:  a spontaneous sender of the 2011 standard has announced a change with the bit. Its periodic CFG-2 frame
          still has the old factor. The next data frame clears the bit and uses the new factor.
          With the argument `2005`, the bit is clear at first, and the first frame of the new factor sets it.
Expected: the voltage is missing until the next CFG-2 frame, or the true 130 kV.
Got:      a CFG-2 frame makes the connector forget the bits, so it misses the edge. 65 kV is stored as valid, and
          sheds load.
Control:  one data frame of the old configuration lies between the CFG-2 frame and the change.
"""

import socket

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

MAPPING = f"{support.PHASOR_MAPPING}listen_port = {support.PMU_PORT}\n"
ADDRESS = ("127.0.0.1", support.PMU_PORT)
CHANGE_BIT = 1 << 10


def check_scale(case: Case) -> None:
    unit, sender = support.PhasorUnit(), socket.socket(type=socket.SOCK_DGRAM)
    client = support.start_phasor_feed(case, MAPPING)

    def send_frames(frame_count: int) -> list | None:
        """Returns the stored voltage afterwards."""
        for _ in range(frame_count):
            unit.send_next_datagram(sender, ADDRESS)
        return support.query_rows(case, client, support.VOLTAGE_QUERY)

    unit.volts_per_step = 5
    sender.sendto(unit.encode_configuration(), ADDRESS)
    assert send_frames(30) == [(130_000,)]
    unit.status_word = 0 if "2005" in case.arguments else CHANGE_BIT
    assert send_frames(30) in (None, [(130_000,)])
    sender.sendto(unit.encode_configuration(), ADDRESS)
    if case.is_control:
        send_frames(1)
    unit.volts_per_step = 10
    unit.status_word ^= CHANGE_BIT
    unit.configuration_count += 1
    rows = send_frames(90)
    trips = support.query_rows(case, client, "SELECT breaker FROM breaker_command")
    if rows not in (None, [(130_000,)]) or trips:
        raise PromiseBroken(f"3 s after the change, 130000 V is stored as {rows}; tripped breakers: {trips}")
    # While the bit is set, another change would be invisible.
    unit.status_word = 0
    send_frames(1)
    sender.sendto(unit.encode_configuration(), ADDRESS)
    assert send_frames(30) == [(130_000,)]


run_case(check_scale)
