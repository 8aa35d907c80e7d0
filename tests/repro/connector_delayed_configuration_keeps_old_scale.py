"""docs/connectors.md: "A frame is decoded only with a configuration that is known to describe it."

Trigger:  a unit takes commands over TCP and sends its data over UDP (`port` and `listen_port`). It announces a change
          as C37.118.2 prescribes: it sets the change bit, and clears it when the new scale takes effect. The CFG-2
          reply that it has sent just before the change takes 50 ms longer than its datagrams.
Expected: 130 kV is stored as 130 kV, as in 58365e87.
Got:      the old CFG-2 frame arrives after the first new data frame, and is taken to confirm it. 130 kV is stored as a
          valid 65 kV until the next CFG-2 frame, and the under-voltage rule sheds load.
Control:  the replies are not delayed.
"""

import socket
import threading
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

CHANGE_BIT = 0x0400
SEND_CONFIGURATION = 5
PROXY_PORT = 4714
DATA_ADDRESS = ("127.0.0.1", 4713)
MAPPING = f"{support.PHASOR_MAPPING}port = {PROXY_PORT}\nlisten_port = {DATA_ADDRESS[1]}\n"


def serve_commands(unit: support.PhasorUnit, listener: socket.socket, has_replied: threading.Event) -> None:
    connection = listener.accept()[0]
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while frame := connection.recv(18, socket.MSG_WAITALL):
        if int.from_bytes(frame[14:16]) == SEND_CONFIGURATION:
            with unit.lock:
                connection.sendall(unit.encode_configuration())
            has_replied.set()


def send_frames(unit: support.PhasorUnit) -> None:
    sender = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        time.sleep(1 / unit.FRAMES_PER_SECOND)
        with unit.lock:
            sender.sendto(unit.encode_data(time.time()), DATA_ADDRESS)


def check_scale(case: Case) -> None:
    unit, has_replied = support.PhasorUnit(), threading.Event()
    listener = socket.create_server(("127.0.0.1", support.PMU_PORT))
    threading.Thread(target=serve_commands, args=(unit, listener, has_replied), daemon=True).start()
    threading.Thread(target=send_frames, args=(unit,), daemon=True).start()
    support.start_delay_proxy(PROXY_PORT, 0 if case.is_control else 0.1, support.PMU_PORT)
    unit.volts_per_step = 5
    client = support.start_phasor_feed(case, MAPPING)
    support.require_condition(lambda: support.query_rows(case, client, support.VOLTAGE_QUERY), "first reading")

    unit.status_word = CHANGE_BIT
    time.sleep(2)
    has_replied.clear()
    has_replied.wait(1)
    with unit.lock:
        unit.status_word, unit.volts_per_step = 0, 10
        unit.configuration_count += 1
    time.sleep(5)
    rows = support.query_rows(case, client, support.VOLTAGE_QUERY)
    trips = client.execute_sql("SELECT breaker FROM breaker_command WHERE site = 0").rows
    if rows != [(130_000,)] or trips:
        raise PromiseBroken(f"5 s after the change, 130000 V is stored as {rows}; tripped breakers: {trips}")


run_case(check_scale)
