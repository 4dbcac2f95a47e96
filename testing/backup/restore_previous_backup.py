"""Checks that a warehouse and a backup of the previous release have the same state in this one.

Usage: restore_previous_backup.py PREVIOUS_COMMIT PREVIOUS_LAUNCHER CURRENT_LAUNCHER NEW_DIRECTORY
"""

import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import large_table_state
import pyarrow as pa
from local_cluster import IMPORT_BUCKET, LocalCluster
from telemetry_state import (
    DATASET,
    TAG,
    TelemetryState,
    check_later_operations,
    read_definitions,
    read_tables,
)

import lockstep

BACKUP_URI = "s3://backups/previous"
CLUSTER_OPTIONS = ["--catalog-nodes=1", "--jvm-option=-Xmx1g"]
COMMITS_WITHOUT_VECTORS = ["c69b73ef", "b2c60c28"]
COMMITS_WITHOUT_TIERS = [*COMMITS_WITHOUT_VECTORS, "32dfeac3"]
SCHEMA = [
    "CREATE SCHEMA d",
    "CREATE TABLE d.keyed (id BIGINT PRIMARY KEY, name VARCHAR)",
    "CREATE TABLE d.imported (id BIGINT)",
    "CREATE TABLE d.large (id BIGINT, name VARCHAR)",
]


def write_state(cluster: LocalCluster) -> None:
    client = cluster.create_client()
    client.commit("schema", [lockstep.Sql(sql) for sql in SCHEMA])
    statements = [
        "INSERT INTO d.keyed VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO d.large SELECT range, md5(range::VARCHAR) FROM range(200000)",
    ]
    first_version = client.commit("first", [lockstep.Sql(sql) for sql in statements]).version
    cluster.replace_by_import("d.imported", pa.table({"id": [1, 2]}))
    cluster.run_command("tag", "create", "first")
    cluster.replace_by_import("d.imported", pa.table({"id": [3]}))
    upsert = lockstep.Upsert("d.keyed", pa.table({"id": [2, 3], "name": ["c", "d"]}))
    delete = lockstep.Sql("DELETE FROM d.large WHERE id % 3 = 0")
    client.commit("second", [upsert, delete], base_version="latest")
    try:
        client.commit("refused", [upsert], base_version=first_version)
    except lockstep.LockstepError as error:
        if error.code != "CONFLICT":
            raise
    cluster.run_command("position", "set", "d", "topic-0", "42")


def try_token(cluster: LocalCluster, token: dict[str, str]) -> str:
    try:
        cluster.create_client(token["token"]).query("FROM d.keyed")
    except lockstep.LockstepError as error:
        return str(error.code)
    return "accepted"


def read_state(cluster: LocalCluster, tokens: list[dict[str, str]]) -> dict[str, Any]:
    client = cluster.create_client()
    return {
        "rows": {
            (table, tag): client.query(f"FROM d.{table} ORDER BY id", tag=tag).table
            for table in ("keyed", "imported", "large")
            for tag in (None, "first")
        },
        "telemetry": [read_tables(cluster, tag) for tag in (None, TAG)],
        "tenant": read_tables(cluster, None, tokens[2]["token"]),
        "definitions": read_definitions(cluster),
        "tags": cluster.read_records("tag", "list"),
        "tokens": [try_token(cluster, token) for token in tokens[:2]],
        "positions": client.list_positions("d"),
        "outcomes": [client.find_outcome(key) for key in ("first", "second", "refused", "unused")],
    }


def check_state(
    cluster: LocalCluster, tokens: list[dict[str, str]], expected: dict[str, Any]
) -> None:
    for name, value in read_state(cluster, tokens).items():
        assert value == expected[name], f"{cluster.directory}: {name}={value}, {expected[name]=}"
    cluster.run_command("verify")


def main() -> None:
    previous_launcher, launcher, directory = map(Path, sys.argv[2:])
    has_vectors = sys.argv[1] not in COMMITS_WITHOUT_VECTORS
    has_tiers = sys.argv[1] not in COMMITS_WITHOUT_TIERS
    previous = LocalCluster(previous_launcher, directory / "original")
    upgraded = LocalCluster(launcher, previous.directory)
    restored = LocalCluster(launcher, directory / "restored")
    with ExitStack() as exit_stack:
        exit_stack.callback(upgraded.stop_processes)
        exit_stack.callback(restored.stop_processes)
        prefixes = ["backup-prefixes=s3://backups/", f"import-prefixes=s3://{IMPORT_BUCKET}/"]
        node_options = [f"--node-option={option}" for option in prefixes]
        size_options = large_table_state.NODE_OPTIONS if has_tiers else []
        if has_vectors:  # Small files also give these tables levels and outlier files.
            node_options += size_options or ["--node-option=compacted-file-size=1MiB"]
        previous.run_command("cluster", "up", "--nodes=1", *CLUSTER_OPTIONS, *node_options)
        write_state(previous)
        telemetry = TelemetryState()
        telemetry.write_state(previous, has_vectors=has_vectors)
        tokens = [
            previous.read_records("token", "create", name, "--read=d")[0]
            for name in ("valid", "revoked")
        ]
        tenant_options = [f"--read={DATASET}", "--claim=tenant=7"]
        tokens += previous.read_records("token", "create", "tenant", *tenant_options)
        previous.run_command("token", "revoke", tokens[1]["id"])
        large_tables = large_table_state.LargeTableState()
        if has_tiers:
            large_tables.write_state(previous)
        previous.run_command("backup", "create", BACKUP_URI)
        expected = read_state(previous, tokens)
        assert expected["tokens"] == ["accepted", "UNAUTHENTICATED"], expected["tokens"]
        assert expected["positions"] == {"topic-0": 42}, expected["positions"]
        states = [outcome.state for outcome in expected["outcomes"]]
        assert states == ["committed", "committed", "refused", "absent"], states

        previous.stop_processes()
        if has_tiers:
            large_table_state.leave_shared_indexes(previous)
        upgraded.run_command("cluster", "up", large_table_state.ALL_DUTIES)
        check_state(upgraded, tokens, expected)
        telemetry.check_retries(upgraded)
        if has_tiers:
            large_tables.check_timestamps(upgraded)
            large_table_state.check_indexes(upgraded)
        check_later_operations(upgraded)
        upgraded.run_command("backup", "verify", BACKUP_URI)

        backup_options = upgraded.list_backup_options() + size_options
        restored.run_command("cluster", "up", "--nodes=0", *CLUSTER_OPTIONS, *backup_options)
        restored.run_command("backup", "restore", BACKUP_URI)
        restored.stop_processes()
        restored.run_command("cluster", "up", "--nodes=1")
        assert try_token(restored, tokens[0]) == "UNAUTHENTICATED"
        for token in tokens[::2]:
            restored.run_command("token", "enable", token["id"])
        check_state(restored, tokens, expected)
        telemetry.check_retries(restored)
        if has_tiers:
            large_table_state.check_indexes(restored)
            large_table_state.check_later_maintenance(upgraded)
        # Maintenance has had time to resolve the later deletes and upserts.
        check_later_operations(upgraded)
    print("The upgraded warehouse and the restored backup have the previous release's state")


if __name__ == "__main__":
    main()
