"""Writes the warehouse that StoredDeletesTest opens, and records the responses of its release.

Usage: write_warehouse_fixture.py CLUSTER_DIRECTORY OUTPUT_DIRECTORY

Start an empty cluster with the release, and without maintenance, so that the deletes stay pending:
lockstep cluster up --nodes 1 --node-option duties=query,ingest,sequencer --dir CLUSTER_DIRECTORY
"""

import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

ROWS = """
(1, 'abc', 0.1, '2020-01-01 23:30:00Z', 'Europe/Paris', '{"a": 1}', '\\x00\\xFF', 1.25),
(2, '7', 'NaN', '2027-01-01', 'unknown', '{"a": 2}', '', -1.25),
(3, '8', '-0.0', 'infinity', 'Asia/Tokyo', 'null', 'x', 0),
(4, 'it''s "é"', 1e30, '2020-01-02', 'UTC', '[]', NULL, NULL),
(5, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
"""
COLUMNS = "k INT, v VARCHAR, f FLOAT, ts TIMESTAMPTZ, tz VARCHAR, j JSON, b BLOB, d DECIMAL(9,2)"
CONDITIONS = [
    "k IN (1, 3) OR v IS NULL",
    "k <> 2",
    "k % 2 = 0",
    "v::INT <> 7",
    "k < 2 OR v::INT = 7",
    "k * 1000000000 > 0",
    "v LIKE '%\"é\"'",
    "f = 0.1 OR isnan(f) OR signbit(f)",
    "ts::DATE = '2020-01-01' OR isinf(ts)",
    "j.a = 2 OR json_type(j) = 'NULL'",
    "octet_length(b) = 2 OR d * 2 = -2.5",
    "1 = 1",
    "(ts AT TIME ZONE tz) < TIMESTAMP '2026-06-01'",
    "ts AT TIME ZONE 'Europe/Berlinn' < '2019-01-01'",
]


def run_curl(user_config: str, *arguments: str) -> bytes:
    command = ["curl", "--silent", "--show-error", "--config", "-", *arguments]
    return subprocess.check_output(command, input=user_config.encode())


def record_history(cluster_directory: Path) -> list[dict[str, Any]]:
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    url = next(process["url"] for process in cluster["processes"] if process["role"] == "node")
    exchanges: list[dict[str, Any]] = []

    def send_request(path: str, request: dict[str, Any], method: str = "POST") -> Any:
        key = f"request-{len(exchanges)}"
        arguments = ["-H", f"Idempotency-Key: {key}", "--json", json.dumps(request), url + path]
        response = json.loads(
            run_curl(f'oauth2-bearer = "{cluster["token"]}"', "-X", method, *arguments)
        )
        if "results" in response:
            response = {"rows": response["results"][0]["rows"]}
        exchanges.append({"path": path, "key": key, "request": request, "response": response})
        return response

    def commit_sql(*statements: str) -> Any:
        operations = [{"op": "sql", "sql": sql} for sql in statements]
        return send_request("/v1/commits", {"operations": operations})["version"]

    def commit_operation(base_version: int | str, **operation: Any) -> None:
        send_request("/v1/commits", {"base_version": base_version, "operations": [operation]})

    tables = [f"old.t{index}" for index in range(len(CONDITIONS))]
    commit_sql("CREATE SCHEMA old", *(f"CREATE TABLE {table} ({COLUMNS})" for table in tables))
    base_version = commit_sql(*(f"INSERT INTO {table} VALUES {ROWS}" for table in tables))
    for table, condition in zip(tables, CONDITIONS, strict=True):
        commit_operation("latest", op="delete", table=table, where=condition)
    commit_operation(base_version, op="delete", table="old.t2", where="k + 0 = 2")
    sql = "DELETE FROM old.t0 WHERE k = $1 OR v = $2 OR list_contains($3, d)"
    commit_operation("latest", op="sql", sql=sql, parameters=[2, "x", [0.5, None]])
    send_request("/v1/tags/deleted", {}, "PUT")
    for table in tables:
        commit_operation("latest", op="append", table=table, rows=[{"k": 6, "v": "7"}])
    alteration = "ALTER k TYPE BIGINT, ALTER f TYPE DOUBLE, DROP v, RENAME tz TO zone_name"
    commit_sql(*(f"ALTER TABLE {table} {alteration}" for table in tables))
    for table in tables:
        query = {"sql": f"SELECT k FROM {table} ORDER BY k"}
        send_request("/v1/query", query)
        send_request("/v1/query", {**query, "tag": "deleted"})
    return exchanges


def copy_objects(cluster_directory: Path, output_directory: Path) -> None:
    text = (cluster_directory / "config/node-0.properties").read_text().replace("\\", "")
    config = dict(line.split("=", 1) for line in text.splitlines() if "=" in line)
    user = f"{config['store-access-key-id']}:{config['store-secret-access-key']}"
    signing = f'aws-sigv4 = "aws:amz:us-east-1:s3"\nuser = "{user}"\nfail\n'
    signing += 'header = "x-amz-content-sha256: UNSIGNED-PAYLOAD"'
    bucket, prefix = config["store"].removeprefix("s3://").split("/", 1)
    url = f"{config['store-endpoints']}/{bucket}"
    for key in re.findall("<Key>(.*?)</Key>", run_curl(signing, f"{url}?list-type=2").decode()):
        file = output_directory / Path(key).relative_to(prefix)
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(run_curl(signing, f"{url}/{key}"))


def main() -> None:
    cluster_directory, output_directory = map(Path, sys.argv[1:])
    output_directory.mkdir(parents=True)
    lines = [json.dumps(exchange) + "\n" for exchange in record_history(cluster_directory)]
    (output_directory / "exchanges.ndjson").write_text("".join(lines))
    copy_objects(cluster_directory, output_directory / "objects")


if __name__ == "__main__":
    main()
