"""The expected tables: plain DuckDB, to which commits are applied one at a time."""

import duckdb
import numpy as np
import pyarrow as pa
from history_events import Operation, Page, Result
from result_digest import summarize_arrow
from telemetry_rows import COLUMN_TYPES, KEY_COLUMNS, generate_rows, get_table_kind
from workload_schema import (
    DATASETS,
    FUTURE_CONDITION,
    HOUR_EXPRESSION,
    MAX_FUTURE_TABLES,
    TABLES,
    format_statement,
)

# A view that was created over HTTP computes in UTC, whatever the zone of its reader.
_UTC_HOUR = "make_timestamptz(epoch_us(event_time) - (epoch_us(event_time) % H + H) % H)".replace(
    "H", "3600000000"
)


class ReferenceModel:
    def __init__(self) -> None:
        config = {"autoinstall_known_extensions": False, "memory_limit": "4GB", "threads": 4}
        self._database = duckdb.connect(config=config)
        self._view_queries: dict[str, dict[str, str]] = {dataset: {} for dataset in DATASETS}
        for dataset in DATASETS:
            self._database.execute(f"CREATE SCHEMA {dataset}")

    def save_table(self, table: str, version: int) -> None:
        """Keeps the current rows for the clones and restores that name ``version``."""
        self._database.execute(f"CREATE TABLE {table}_{version} AS FROM {table}")

    def discard_table(self, table: str, version: int) -> None:
        self._database.execute(f"DROP TABLE {table}_{version}")

    def apply_operation(self, operation: Operation) -> None:
        execute, table = self._database.execute, operation.table
        dataset, _, name = table.partition(".")
        execute("SET TimeZone = 'UTC'")
        match operation.op:
            case "create":
                columns = ", ".join(map(" ".join, COLUMN_TYPES.items()))
                execute(f"CREATE TABLE {table} ({columns.replace('JSON', 'VARCHAR')})")
            case "view" | "materialized_view":
                query = str(operation.sql).replace(HOUR_EXPRESSION, _UTC_HOUR)
                self._view_queries[dataset][name] = query
            case "clone" | "restore":
                source = f"{table.removesuffix('_copy')}_{operation.version}"
                execute(f"CREATE OR REPLACE TABLE {table} AS FROM {source}")
            case "sql" | "alter":
                execute(format_statement(str(operation.sql), dataset))
            case "append" | "upsert" | "delete" | "overwrite":
                if operation.where:
                    execute(f"DELETE FROM {table} WHERE {operation.where}")
                if operation.rows:
                    self._write_rows(table, generate_rows(operation.rows))
            case "setting":
                pass
            case _:
                raise ValueError(f"unknown op={operation.op}")

    def _write_rows(self, table: str, rows: pa.Table) -> None:
        execute, kind = self._database.execute, get_table_kind(table)
        self._database.register("batch", rows.append_column("row_index", [np.arange(len(rows))]))
        execute(
            "CREATE OR REPLACE TABLE new_rows AS"
            " SELECT * REPLACE (trip_id::UUID AS trip_id) FROM batch"
        )
        if table in MAX_FUTURE_TABLES:
            execute(f"DELETE FROM new_rows WHERE {FUTURE_CONDITION}")
        if keys := KEY_COLUMNS[kind]:
            same_key = " AND ".join(f"old.{key} = new.{key}" for key in keys)
            order = "event_time DESC, row_index DESC" if kind == "positions" else "row_index DESC"
            execute(
                "CREATE OR REPLACE TABLE new_rows AS FROM new_rows QUALIFY row_number()"
                f" OVER (PARTITION BY {', '.join(keys)} ORDER BY {order}) = 1"
            )
            if kind == "positions":
                execute(
                    f"DELETE FROM new_rows new USING {table} old"
                    f" WHERE {same_key} AND old.event_time > new.event_time"
                )
            execute(f"DELETE FROM {table} old USING new_rows new WHERE {same_key}")
        execute(f"INSERT INTO {table} BY NAME SELECT * EXCLUDE (row_index) FROM new_rows")

    def compute_result(self, page: Page, sql: str) -> Result:
        condition = "true" if page.tenant_id is None else f"tenant_id = {page.tenant_id}"
        sources = {name: f"(FROM {page.dataset}.{name} WHERE {condition})" for name in TABLES}
        for name, query in self._view_queries[page.dataset].items():
            sources[name] = f"({query.format_map(sources)})"
        self._database.execute(f"SET TimeZone = '{page.time_zone}'")
        return summarize_arrow(sql, pa.table(self._database.sql(sql.format_map(sources))))
