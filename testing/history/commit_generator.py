"""Chooses the operations of each kind of writer."""

import random

from commit_sender import COPY
from history_events import Operation
from input_formats import JSON_ROWS
from recording import Recording
from telemetry_rows import (
    HOUR_US,
    TENANT_COUNT,
    TRIP_COUNT,
    VEHICLES_PER_TENANT,
    RowSpec,
    format_timestamp,
    format_trip_ids,
    get_table_kind,
)
from workload_schema import (
    CLONED_TABLES,
    DATASETS,
    MATERIALIZED_VIEWS,
    define_fast_events,
    define_materialized_view,
    format_statement,
)

MAX_JSON_ROW_COUNT = 2000
HISTORY_HOURS = 40
_FORMAT_WEIGHTS = {
    "arrow": 10,
    "arrow_other_types": 4,
    "parquet": 2,
    "csv": 1,
    "ndjson": 1,
    JSON_ROWS: 2,
}
_WIDER_TYPES = {
    "SMALLINT": ["INTEGER", "BIGINT", "DECIMAL(9,2)"],
    "INTEGER": ["BIGINT", "DOUBLE"],
    "DECIMAL(9,2)": ["DECIMAL(30,2)"],
}


def choose_tenant(choices: random.Random) -> int:
    return int(choices.random() ** 2 * TENANT_COUNT)


def choose_vehicle(choices: random.Random) -> int:
    return choose_tenant(choices) * 1000 + choices.randrange(VEHICLES_PER_TENANT)


def choose_trip(choices: random.Random) -> str:
    return str(format_trip_ids([choices.randrange(TRIP_COUNT)])[0])


class CommitGenerator:
    def __init__(self, recording: Recording, choices: random.Random) -> None:
        self._recording = recording
        self._choices = choices

    def create_write(
        self,
        table: str,
        row_count: int,
        *,
        input_format: str | None = None,
        age_hours: float = 0,
        shared_key: int | None = None,
    ) -> Operation:
        kind = get_table_kind(table)
        if input_format is None:
            input_format = self._choices.choices(*zip(*_FORMAT_WEIGHTS.items(), strict=True))[0]
        if "json" in input_format:
            row_count = min(row_count, MAX_JSON_ROW_COUNT)
        time_us = self._recording.get_event_time_us() - int(age_hours * HOUR_US)
        rows = RowSpec(kind, self._choices.getrandbits(48), row_count, time_us, shared_key)
        return Operation(
            "append" if kind == "events" else "upsert", table, None, rows, input_format
        )

    def create_ingest(self) -> list[Operation]:
        dataset, row_count = self._choices.choice(DATASETS), self._choose_row_count()
        if self._choices.random() < 0.08:
            table = f"{dataset}.{self._choices.choice(CLONED_TABLES)}"
            return [self.create_write(table, row_count // 2 + 1, input_format=COPY)]
        return [
            self.create_write(f"{dataset}.events", row_count),
            self.create_write(f"{dataset}.trips", row_count // 4 + 1),
            self.create_write(f"{dataset}.positions", row_count // 6 + 1),
        ]

    def create_account_write(self) -> list[Operation]:
        shared_key = self._choices.choice([None, 0, 1, 2])
        row_count = self._choose_row_count() // 8 + 1
        return [self.create_write(f"{DATASETS[0]}.accounts", row_count, shared_key=shared_key)]

    def create_correction(self) -> list[Operation]:
        """Returns deletes, overwrites and updates of history, with rows before or after them."""
        choices = self._choices
        name = choices.choice(CLONED_TABLES) + choices.choice(["", "", "", "_copy"])
        table, where = f"{choices.choice(DATASETS)}.{name}", self._create_condition()
        write = self.create_write(table, self._choose_row_count() // 4 + 1, age_hours=20)
        delete = Operation("delete", table, where)
        tenant_condition = f"tenant_id = {choose_tenant(choices)}"
        recent_time = format_timestamp(self._recording.get_event_time_us() - 3 * HOUR_US)
        update = (
            f"UPDATE {{{name}}} SET gear = 9, status = 'fixed', speed = speed + 1"
            f" WHERE {tenant_condition} AND distance_m % 5 = 0"
        )
        move = (
            f"UPDATE {{{name}}} SET tenant_id = 7, extra = NULL"
            f" WHERE {tenant_condition} AND speed < 30 AND event_time > '{recent_time}'"
        )
        return choices.choice(
            [
                [delete],
                [delete],
                [delete, Operation("delete", table, self._create_condition())],
                [write, delete],
                [Operation("overwrite", table, where, write.rows, write.input_format)],
                [Operation("delete", table, f"{tenant_condition} AND vehicle_id % 7 = 3")],
                [Operation("delete", table, f"vehicle_id % 997 = {choices.randrange(997)}")],
                [Operation("sql", table, sql=update)],
                [Operation("sql", table, sql=move)],
            ]
        )

    def create_definition_change(self) -> list[Operation]:
        choices = self._choices
        dataset, name = choices.choice(DATASETS), choices.choice(CLONED_TABLES)
        table = f"{dataset}.{name}"
        version = self._recording.choose_version(choices, self._recording.retention_s / 4)[0]

        def alter_table(*actions: str) -> list[Operation]:
            return [Operation("alter", table, sql=f"ALTER TABLE {table} {a}") for a in actions]

        added_type = choices.choice(["SMALLINT", "INTEGER"])
        clustering = choices.choice(["tenant_id, event_time", "vehicle_id", "status, tenant_id"])
        changes = [
            alter_table("DROP COLUMN extra", f"ADD COLUMN extra {added_type}"),
            alter_table(
                "RENAME COLUMN extra TO swapped",
                "RENAME COLUMN spare TO extra",
                "RENAME COLUMN swapped TO spare",
            ),
            [Operation("clone", f"{table}_copy", version=version)],
            [Operation("clone", f"{table}_copy", version=version)],
            [Operation("setting", table, sql=f"ALTER TABLE {table} CLUSTER BY ({clustering})")],
            [define_fast_events(dataset, choices.randrange(50, 150))],
            [define_materialized_view(dataset, choices.choice(list(MATERIALIZED_VIEWS)))],
        ]
        if wider_types := _WIDER_TYPES.get(self._fetch_extra_type(table)):
            changes += 2 * [alter_table(f"ALTER COLUMN extra TYPE {choices.choice(wider_types)}")]
        if table != f"{DATASETS[0]}.events":  # It keeps its TTL.
            changes.append([Operation("restore", table, version=version)])
        return choices.choice(changes)

    def _fetch_extra_type(self, table: str) -> str:
        sql = format_statement(f"SELECT extra FROM {table} LIMIT 0", None)
        response = self._recording.api.fetch_json("POST", "/v1/query", {"sql": sql})
        return str(response["results"][0]["columns"][0]["type"])

    def _choose_row_count(self) -> int:
        max_row_count = self._recording.max_row_count
        limit = self._choices.choice([max_row_count, max_row_count, max_row_count // 10, 50])
        return self._choices.randint(limit // 3, limit)

    def _create_condition(self) -> str:
        choices, now_us = self._choices, self._recording.get_event_time_us()
        tenant_id = choose_tenant(choices)
        start_us = now_us - choices.randrange(HISTORY_HOURS * HOUR_US) // choices.choice([1, 20])
        start, end = format_timestamp(start_us), format_timestamp(start_us + HOUR_US // 3)
        vehicle_ids = [choose_vehicle(choices) for _ in range(choices.choice([2, 300]))]
        trip_ids = [f"'{choose_trip(choices)}'" for _ in range(50)]
        return choices.choice(
            [
                f"tenant_id = {tenant_id}",
                f"vehicle_id = {vehicle_ids[0]}",
                f"vehicle_id IN ({', '.join(map(str, vehicle_ids))})",
                f"trip_id IN ({', '.join(trip_ids)})",
                f"event_time >= '{start}' AND event_time < '{end}'",
                f"tenant_id = {tenant_id} AND event_time < '{end}'",
                f"event_time < '{format_timestamp(now_us - HISTORY_HOURS * HOUR_US)}'",
                "event_time > '2090-01-01' OR tenant_id IS NULL",
                f"speed = {choices.randrange(150)} OR extra = {choices.randrange(200)}",
                f"tenant_id = {tenant_id} AND NOT (status = 'idle' OR is_moving)",
                f"note LIKE 'é{choices.randrange(50)}%'",
                f"heading > 179.5 AND gear = {choices.randrange(7)}",
                f"extra IS NULL AND tenant_id = {tenant_id}",
            ]
        )
