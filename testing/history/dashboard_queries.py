"""Statements that mean the same in DuckDB and PostgreSQL, and have one right result."""

import random
import re
from dataclasses import dataclass

from commit_generator import HISTORY_HOURS, choose_tenant, choose_trip, choose_vehicle
from telemetry_rows import HOUR_US, STATUSES, format_timestamp
from workload_schema import CLONED_TABLES, TABLES

_CHECKSUMS = (
    "count(*) AS row_count, sum(vehicle_id) AS a, count(trip_id) AS b, min(event_time) AS c,"
    " max(local_time) AS d, max(service_day) AS e, count(*) FILTER (WHERE is_moving) AS f,"
    " sum(gear) AS g, sum(distance_m) AS h, sum(odometer) AS i, sum(speed) AS j,"
    " min(heading) AS k, max(heading) AS l, sum(fuel) AS m, sum(cost) AS n, sum(balance) AS o,"
    " max(status) AS p, min(note) AS q, sum(length(note)) AS r, count(payload) AS s,"
    " count(attributes) AS t, sum(extra) AS u, sum(spare) AS v"
)
_TOTALS = "count(*) AS row_count, sum(distance_m) AS distance_m"
_RANGE = "event_time >= :start AND event_time < :end"
# TABLE stands for any table.
_TEMPLATES = [
    f"SELECT {_CHECKSUMS} FROM TABLE t WHERE tenant_id = :tenant",
    f"SELECT {_CHECKSUMS} FROM TABLE t WHERE tenant_id = :tenant AND event_time >= :start",
    f"SELECT {_TOTALS} FROM TABLE t WHERE tenant_id = :tenant AND {_RANGE}",
    f"SELECT {_TOTALS} FROM TABLE t WHERE tenant_id IN (:tenant, 7, 399) AND speed > :number",
    f"SELECT {_TOTALS} FROM TABLE t WHERE tenant_id IS NULL OR event_time IS NULL",
    f"SELECT {_TOTALS} FROM TABLE t WHERE event_time < '2015-01-01' OR event_time > '2090-01-01'",
    f"SELECT {_TOTALS} FROM TABLE t WHERE extra = :number",
    f"SELECT {_TOTALS} FROM TABLE t WHERE status = :status AND heading > 170",
    f"SELECT tenant_id, {_TOTALS} FROM TABLE t WHERE {_RANGE} GROUP BY 1",
    f"SELECT status, {_TOTALS}, sum(extra) AS extra FROM TABLE t GROUP BY 1",
    f"SELECT date_trunc('day', event_time) AS event_day, {_TOTALS} FROM TABLE t"
    " WHERE tenant_id = :tenant GROUP BY 1",
    "SELECT count(*) AS row_count FROM TABLE t",
    "SELECT count(*) AS row_count FROM TABLE t WHERE event_time >= :start",
    "SELECT min(event_time) AS a, max(event_time) AS b, max(odometer) AS c FROM TABLE t",
    "SELECT count(DISTINCT vehicle_id) AS a FROM TABLE t WHERE tenant_id = :tenant",
    "SELECT * FROM TABLE t WHERE vehicle_id = :vehicle",
    "SELECT * FROM TABLE t WHERE trip_id = :trip",
    f"SELECT * FROM TABLE t WHERE tenant_id = :tenant AND gear = 3 AND {_RANGE}",
    "SELECT event_time, vehicle_id FROM TABLE t WHERE tenant_id = :tenant"
    " ORDER BY event_time DESC NULLS LAST, vehicle_id LIMIT 20",
    "SELECT vehicle_id, sum(CASE WHEN speed > :number THEN distance_m ELSE 0 END) AS a"
    " FROM TABLE t WHERE tenant_id = :tenant GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10",
    # DuckDB runs this one.
    f"SELECT gear, is_moving, {_TOTALS} FROM TABLE t WHERE tenant_id = :tenant"
    " GROUP BY ROLLUP (gear, is_moving)",
    "SELECT p.status, count(*) AS row_count, sum(e.distance_m) AS distance_m FROM {events} e"
    " JOIN {positions} p ON p.vehicle_id = e.vehicle_id"
    " WHERE e.tenant_id = :tenant AND e.event_time >= :start GROUP BY 1",
    "SELECT count(*) AS a, count(t.trip_id) AS b, sum(t.speed) AS c FROM {events} e"
    " LEFT JOIN {trips} t ON t.trip_id = e.trip_id WHERE e.vehicle_id = :vehicle",
    f"SELECT date_trunc('hour', event_time) AS event_hour, {_TOTALS} FROM {{events}} e"
    f" WHERE tenant_id = :tenant AND {_RANGE} GROUP BY 1",
    "SELECT * FROM {hourly} h WHERE tenant_id = :tenant",
    "SELECT sum(row_count) AS a, sum(fuel) AS b, max(max_speed) AS c FROM {hourly} h"
    " WHERE event_hour >= :start",
    "SELECT status, sum(row_count) AS a, sum(distance_m) AS b FROM {trip_totals} t GROUP BY 1",
    "SELECT count(*) AS a, min(speed) AS b FROM {fast_events} f WHERE tenant_id = :tenant",
]


@dataclass(frozen=True)
class Query:
    literal_sql: str
    sql: str
    parameters: list[int | str]


@dataclass(frozen=True)
class Panel:
    template: str
    duration_us: int
    is_live: bool


def choose_panel(choices: random.Random, *, is_live: bool = False) -> Panel:
    """A live panel reads at most the last hour, mostly of one tenant."""
    templates = [sql for sql in _TEMPLATES if ":start" in sql] if is_live else _TEMPLATES
    table = choices.choice(choices.choice([["events"], CLONED_TABLES, TABLES]))
    hours = choices.choice([0.25, 1] if is_live else [0.25, 1, 6, HISTORY_HOURS])
    template = choices.choice(templates).replace("TABLE", f"{{{table}}}")
    return Panel(template, int(hours * HOUR_US), is_live)


def create_query(panel: Panel, choices: random.Random, now_us: int, tenant_id: int | None) -> Query:
    template, duration_us = panel.template, panel.duration_us
    age_us = 0 if panel.is_live else choices.choice([0, 0, choices.randrange(24 * HOUR_US)])
    start_us = now_us - duration_us - age_us
    is_own_tenant = tenant_id is not None and choices.random() < 0.8
    values: dict[str, int | str] = {
        "tenant": tenant_id or 0 if is_own_tenant else choose_tenant(choices),
        "vehicle": choose_vehicle(choices),
        "trip": choose_trip(choices),
        "start": format_timestamp(start_us),
        "end": format_timestamp(start_us + duration_us),
        "number": choices.randrange(150),
        "status": choices.choice(STATUSES),
    }
    pattern = re.compile(f":({'|'.join(values)})")
    literal_sql = pattern.sub(lambda match: _format_literal(values[match[1]]), template)
    if choices.random() < 0.5:
        return Query(literal_sql, literal_sql, [])
    names = pattern.findall(template)
    sql = pattern.sub(lambda match: f"${names.index(match[1]) + 1}", template)
    return Query(literal_sql, sql, [values[name] for name in names])


def list_audit_queries() -> list[Query]:
    """Returns statements that together read every column of every row."""
    statements = [
        *(f"SELECT tenant_id, {_CHECKSUMS} FROM {{{table}}} t GROUP BY 1" for table in TABLES),
        *(f"SELECT * FROM {{{table}}} t WHERE vehicle_id % 101 = 0" for table in TABLES),
        *(f"SELECT count(*) AS row_count FROM {{{table}}} t" for table in TABLES),
        "SELECT * FROM {hourly} h",
        "SELECT * FROM {trip_totals} t",
    ]
    return [Query(sql, sql, []) for sql in statements]


def _format_literal(value: int | str) -> str:
    return str(value) if isinstance(value, int) else "'" + value.replace("'", "''") + "'"
