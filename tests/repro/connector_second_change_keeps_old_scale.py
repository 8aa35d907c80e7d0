"""docs/connectors.md: phasors are volts or amperes, from any format, and a change of configuration is followed.

Trigger:  an engineer changes a unit's phasor factor, and corrects it 3 s later. The unit sets the configuration-change
          bit for a minute after each change, as the standard of 2005 says and as openPDC does, so the bit stays set.
Expected: the stored voltage is the true 130 kV, or missing. The standard's CFGCNT would show the second change.
Got:      65 kV is stored as valid until the bit clears, and the under-voltage rule sheds load.
Control:  the bit is clear between the two changes.
"""

import functools
import time

from checkers import connector_support as support
from harness import Case, PromiseBroken, run_case

CONFIGURATION_CHANGE_BIT = 0x0400
MAPPING = f"{support.PHASOR_MAPPING}port = {support.PMU_PORT}\n"


def check_scale(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(support.PHASOR_SCHEMA)
    unit = support.PhasorUnit()
    unit.start_tcp_server()
    support.start_connector(cluster, "c37118", MAPPING)
    read_voltage = functools.partial(support.query_rows, case, client, support.VOLTAGE_QUERY)
    support.require_condition(lambda: read_voltage() == [(130_000,)], "first reading")

    def change_factor(volts_per_step: int) -> None:
        with unit.lock:
            unit.volts_per_step, unit.status_word = volts_per_step, CONFIGURATION_CHANGE_BIT
            unit.configuration_count += 1

    change_factor(5)
    time.sleep(2)
    assert read_voltage() == [(130_000,)]
    if case.is_control:
        unit.status_word = 0
    time.sleep(1)
    change_factor(10)
    time.sleep(10)
    rows = read_voltage()
    trips = support.query_rows(case, client, "SELECT breaker FROM breaker_command")
    if rows not in (None, [(130_000,)]) or trips:
        raise PromiseBroken(f"10 s after the second change, 130000 V is stored as {rows}; tripped breakers: {trips}")
    unit.status_word = 0
    support.require_condition(lambda: read_voltage() == [(130_000,)], "reading afterwards")


run_case(check_scale)
