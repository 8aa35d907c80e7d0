"""Creates the audit's definitions and initial rows."""

import re
from pathlib import Path
from typing import Any

import firmdb
from firmdb_audit import history

_INTERVALS = {
    "VALID_FOR": history.VALID_FOR_SECONDS,
    "LONG_VALIDITY": history.LONG_VALIDITY_SECONDS,
    "PICKUP_DELAY": history.PICKUP_DELAY_SECONDS,
    "HOLD_OFF": history.HOLD_OFF_SECONDS,
    "WINDOW_LENGTH": history.WINDOW_SECONDS,
    "SHORT_DELAY": history.STEP_DELAY_SECONDS[0],
    "LONG_DELAY": history.STEP_DELAY_SECONDS[1],
}
_INTEGERS = {
    "HOT_METER_COUNT": history.HOT_METER_COUNT,
    "WINDOW_PERIOD": history.WINDOW_PERIOD,
    "STEP_PERIOD": history.STEP_PERIOD,
    "SELECTED_FEEDER_COUNT": history.SELECTED_FEEDER_COUNT,
    "ALL_FEEDER_COUNT": history.ALL_FEEDER_COUNT,
}
_SPLIT_OPTIONS = {
    "SPLIT_BY_ID": ", shard_column = id, shard_range_size = 1",
    "SPLIT_BY_TEXT_ID": ", shard_column = id",
    "SPLIT_BY_SCHEME": ", shard_column = scheme",
}
_FEATURE_FILES = ("schemes.sql", "flows.sql", "meters.sql", "recovery.sql")
_OPTIONS: dict[str, Any] = {"timeout": 30, "criticality": 15}


def create_definitions(client: firmdb.Client, has_features: bool, has_shards: bool) -> None:
    values = {name: f"{seconds}s" for name, seconds in _INTERVALS.items()}
    values |= {name: str(number) for name, number in _INTEGERS.items()}
    values |= {name: options if has_shards else "" for name, options in _SPLIT_OPTIONS.items()}
    values["SITE_COUNT"] = str(client.site_count)
    names = ("schema.sql", *(_FEATURE_FILES if has_features else ()))
    script = "".join((Path(__file__).parent / name).read_text() for name in names)
    client.apply_definitions(re.sub("|".join(values), lambda match: values[match[0]], script))


def drop_meter_rules(client: firmdb.Client) -> None:
    rules = ("audit_total_crossing", "audit_energy_crossing")
    client.apply_definitions("".join(f"DROP RULE {rule} ON audit_meter;" for rule in rules))


def insert_initial_rows(client: firmdb.Client, has_features: bool) -> None:
    for site in range(client.site_count):
        next_site = (site + 1) % client.site_count
        tables: dict[str, list[history.Row]] = {
            "audit_zero": [(site, 0)],
            "audit_account": [(each, site, history.INITIAL_BALANCE) for each in (site, next_site)],
        }
        if has_features:
            tables["audit_counter"] = [(site, scheme, 0) for scheme in history.SCHEMES]
        for table, rows in tables.items():
            _insert_rows(client, table, rows)


def reset_meters(client: firmdb.Client) -> None:
    for site in range(client.site_count):
        client.execute_sql("DELETE FROM audit_meter WHERE site = $1", [site], **_OPTIONS)
        _insert_rows(
            client, "audit_meter", [tuple(meter) for meter in history.list_initial_meters(site)]
        )


def _insert_rows(client: firmdb.Client, table: str, rows: list[history.Row]) -> None:
    client.execute_sql(f"INSERT INTO {table} VALUES {', '.join(map(repr, rows))}", **_OPTIONS)
