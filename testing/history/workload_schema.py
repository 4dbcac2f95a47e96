"""The datasets of a history. Statements name the tables and views of one as ``{name}``."""

from history_events import Operation
from telemetry_rows import KEY_COLUMNS, format_table_definition

# The first is clustered and has a TTL. Compaction infers the order of the second.
DATASETS = ["north", "south"]
CLONED_TABLES = ["events", "trips", "positions"]
TABLES = [*KEY_COLUMNS, *(f"{table}_copy" for table in CLONED_TABLES)]
TENANT_IDS = [0, 7, 123]
# The TTL of five years expires the wrong clocks before this time, and no other row.
EXPIRED_CONDITION = "event_time < '2015-01-01'"
MAX_FUTURE_TABLES = ["north.positions", "north.positions_copy"]
FUTURE_CONDITION = "event_time > '2090-01-01'"

HOUR_EXPRESSION = "date_trunc('hour', event_time)"
MATERIALIZED_VIEWS = {
    "hourly": f"SELECT tenant_id, {HOUR_EXPRESSION} AS event_hour, count(*) AS row_count,"
    " sum(distance_m) AS distance_m, max(speed) AS max_speed, sum(fuel) AS fuel"
    " FROM {events} e GROUP BY 1, 2",
    "trip_totals": "SELECT tenant_id, status, count(*) AS row_count, sum(distance_m) AS distance_m"
    " FROM {trips} t GROUP BY 1, 2",
}
VIEWS = [*MATERIALIZED_VIEWS, "fast_events"]


def format_statement(sql: str, dataset: str | None) -> str:
    """Names each table and view in ``dataset``, or without one for the search path."""
    return sql.format_map(
        {name: f"{dataset}.{name}" if dataset else name for name in TABLES + VIEWS}
    )


def define_materialized_view(dataset: str, name: str) -> Operation:
    return Operation("materialized_view", f"{dataset}.{name}", sql=MATERIALIZED_VIEWS[name])


def define_fast_events(dataset: str, min_speed: int) -> Operation:
    sql = f"SELECT tenant_id, vehicle_id, speed FROM {{events}} e WHERE speed > {min_speed}"
    return Operation("view", f"{dataset}.fast_events", sql=sql)


def list_definitions(dataset: str) -> list[Operation]:
    """The model ignores operations of the kind ``setting``, which change no row or column."""
    settings = [
        f"CREATE POLICY tenant ON ALL TABLES IN SCHEMA {dataset}"
        " USING (tenant_id = lockstep_claim('tenant'))"
    ]
    if dataset == DATASETS[0]:
        settings += [
            "ALTER TABLE {events} CLUSTER BY (tenant_id, event_time)",
            "ALTER TABLE {events} SET TTL event_time + INTERVAL 5 YEAR",
            *(f"ALTER TABLE {name} SET MAX FUTURE INTERVAL 1 DAY" for name in MAX_FUTURE_TABLES),
        ]
    tables = [f"{dataset}.{table}" for table in TABLES]
    return [
        Operation("setting", f"{dataset}.", sql=f"CREATE SCHEMA {dataset}"),
        *(Operation("create", table, sql=format_table_definition(table)) for table in tables),
        *(define_materialized_view(dataset, name) for name in MATERIALIZED_VIEWS),
        define_fast_events(dataset, 100),
        *(Operation("setting", f"{dataset}.events", sql=sql) for sql in settings),
    ]
