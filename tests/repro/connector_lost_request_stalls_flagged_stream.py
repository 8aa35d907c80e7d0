"""docs/connectors.md: while a change bit is set, frames are delayed "by a round trip". A lost frame is only a `gap`.

Trigger:  a commanded UDP unit sends 30 frames/s with its configuration-change bit set, as it does for a minute after
          each change. Every 20th CFG-2 reply is lost. No data frame is lost.
Expected: as in 58365e87, the latest reading is never much older than one frame period.
Got:      each lost request or reply holds all frames until the next poll, up to 250 ms, and so delays each trip.
Control:  no reply is lost.
"""

import socket
import threading
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

CHANGE_BIT = 0x0400
MAPPING = f'{support.PHASOR_MAPPING}port = {support.PMU_PORT}\nprotocol = "udp"\n'


def serve_datagrams(unit: support.PhasorUnit, listener: socket.socket, has_loss: bool) -> None:
    listener.settimeout(0.002)
    address, last_index, request_count = None, 0, 0
    while True:
        try:
            frame, address = listener.recvfrom(100)
            if int.from_bytes(frame[14:16]) == 5:
                request_count += 1
                if not has_loss or request_count % 20 != 0:
                    listener.sendto(unit.encode_configuration(), address)
        except TimeoutError:
            pass
        index = int(time.time() * unit.FRAMES_PER_SECOND)
        if address and index > last_index:
            last_index = index
            listener.sendto(unit.encode_data(index / unit.FRAMES_PER_SECOND), address)


def check_freshness(case: Case) -> str:
    unit = support.PhasorUnit()
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", support.PMU_PORT))
    threading.Thread(target=serve_datagrams, args=(unit, listener, not case.is_control), daemon=True).start()
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.PHASOR_SCHEMA)
    support.start_connector(cluster, "c37118", MAPPING)
    support.require_condition(lambda: support.query_rows(case, client, support.VOLTAGE_QUERY), "first reading")
    unit.status_word = CHANGE_BIT
    ages = []
    for _ in range(500):
        ((sampled_at,),) = support.query_rows(case, client, "SELECT sampled_at FROM phasor WHERE site = 0 AND unit = 1")
        ages.append(time.time() - sampled_at.timestamp())
        time.sleep(0.02)
    late_count = sum(age > 0.12 for age in ages)
    summary = f"{late_count} of {len(ages)} queries found a reading older than 120 ms, by up to {max(ages):.3f} s"
    if late_count > 10:
        raise PromiseBroken(summary)
    return summary


run_case(check_freshness)
