#!/usr/bin/env python3
"""Times one tenant's large statements on query nodes with one core each, cold and warm.

Every answer is compared with that of a node without fragments. Linux only.
See journal/fragments.md.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

LOCKSTEP = str(Path(__file__).resolve().parents[2] / "bin" / "lockstep")
DAY_COUNT = 30
COMMITS_PER_DAY = 6
VEHICLE_COUNT = 25_000
WARM_RUN_COUNT = 7
COMMITS_PER_RUN = 5
SCHEMA = [
    "CREATE SCHEMA f",
    (
        "CREATE TABLE f.events (tenant BIGINT, vehicle BIGINT, driver INT, at_time TIMESTAMP,"
        " distance INT, speed INT)"
    ),
    (
        "CREATE TABLE f.vehicles AS SELECT 1::BIGINT AS tenant, range AS vehicle,"
        f" 'owner-' || range % 40 AS owner FROM range({VEHICLE_COUNT})"
    ),
    "CREATE POLICY own ON ALL TABLES IN SCHEMA f USING (tenant = lockstep_claim('tenant'))",
]
OTHER_TENANTS_INSERT = "INSERT INTO f.events VALUES (2, 0, 0, TIMESTAMP '2027-02-01', 0, 0)"
# The bound differs in each run, as that of a dashboard does, but selects all rows.
WINDOW = "at_time >= TIMESTAMP '2026-01-01' + INTERVAL ({run}) SECOND"
STATEMENTS = {
    "daily": f"SELECT at_time::DATE, count(*), sum(distance) FROM f.events WHERE {WINDOW}"
    " GROUP BY 1 ORDER BY 1",
    "join": "SELECT owner, count(*), sum(distance) FROM f.events JOIN f.vehicles USING (vehicle)"
    f" WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
    "top": f"SELECT vehicle, count(*) FILTER (speed >= 120) AS n FROM f.events WHERE {WINDOW}"
    " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "distinct": f"SELECT count(DISTINCT driver) FROM f.events WHERE {WINDOW}",
}


def post_json(url: str, token: str, body: dict[str, Any]) -> dict[str, Any]:
    headers = {
        "Authorization": f"Bearer {token}",
        "Content-Type": "application/json",
        "Idempotency-Key": str(uuid.uuid4()),
    }
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=300) as response:
        result: dict[str, Any] = json.loads(response.read() or "{}")
        return result


def commit_sql(url: str, token: str, statements: list[str]) -> None:
    operations = [{"op": "sql", "sql": sql} for sql in statements]
    post_json(f"{url}/v1/commits", token, {"base_version": "latest", "operations": operations})


def load_events(url: str, token: str, row_count: int) -> None:
    commit_sql(url, token, SCHEMA)
    commit_count = DAY_COUNT * COMMITS_PER_DAY
    rows_per_commit = row_count // commit_count
    micros_per_row = DAY_COUNT * 86_400 * 10**6 // row_count
    for index in range(commit_count):
        first_row = index * rows_per_commit
        sql = f"""
            INSERT INTO f.events SELECT 1, hash(range) % {VEHICLE_COUNT},
              hash(range, 1) % {VEHICLE_COUNT},
              TIMESTAMP '2027-01-01' + to_microseconds(range * {micros_per_row}),
              hash(range, 2) % 5000, hash(range, 3) % 130
            FROM range({first_row}, {first_row + rows_per_commit})"""
        commit_sql(url, token, [sql])


def wait_until_compacted(url: str, token: str) -> None:
    previous_version, version = -1, 0
    while version != previous_version:
        time.sleep(8)
        previous_version = version
        version = post_json(f"{url}/v1/query", token, {"sql": "SELECT 1"})["version"]


def wait_until_ready(url: str, process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        with suppress(OSError), urllib.request.urlopen(f"{url}/ready", timeout=5):
            return
        time.sleep(0.2)
    sys.exit(f"the node at {url} exited with {process.returncode}")


def start_query_nodes(stack: ExitStack, directory: Path, options: argparse.Namespace) -> list[str]:
    processes_by_url = {}
    environment = os.environ | {"LOCKSTEP_JAVA_OPTS": "-XX:MaxRAM=4g"}
    for index, core in enumerate(sorted(os.sched_getaffinity(0))[-options.nodes :]):
        port = options.base_port + 100 + 3 * index
        command = [
            *("taskset", "-c", str(core), LOCKSTEP, "node", f"--name=query-{index}"),
            *(f"--config={directory}/config/node-0.properties", "--duties=query"),
            *("--query-threads=1", "--query-memory=1536MiB", f"--disable={options.disable}"),
            *(f"--data-directory={directory}/data/query-{index}", f"--http-port={port}"),
            *(f"--pg-port={port + 1}", f"--rpc-port={port + 2}"),
        ]
        log = stack.enter_context((directory / "logs" / f"query-{index}.log").open("w"))
        process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        stack.callback(process.kill)
        processes_by_url[f"http://127.0.0.1:{port}"] = process
    for url, process in processes_by_url.items():
        wait_until_ready(url, process)
    return list(processes_by_url)


def time_statement(url: str, token: str, sql: str, expected_rows: list[Any]) -> float:
    """Return the elapsed milliseconds."""
    start_time = time.monotonic()
    result = post_json(f"{url}/v1/query", token, {"sql": sql})["results"][0]
    elapsed_ms = (time.monotonic() - start_time) * 1000
    if result["rows"] != expected_rows:
        sys.exit(f"wrong rows for {sql}")
    return elapsed_ms


def measure_statements(loader_url: str, urls: list[str], admin_token: str) -> None:
    tenant = {"name": "tenant", "read": ["f"], "claims": {"tenant": "1"}}
    token = post_json(f"{loader_url}/v1/tokens", admin_token, tenant)["token"]
    print("statement first_ms | cold_ms | warm_ms | warm_after_commits_ms")
    for name, template in STATEMENTS.items():
        runs = (template.format(run=run) for run in range(1000))
        reference = post_json(f"{loader_url}/v1/query", token, {"sql": next(runs)})
        rows = reference["results"][0]["rows"]
        times_ms = []
        for _ in range(4):
            with ThreadPoolExecutor(len(urls)) as pool:
                list(
                    pool.map(lambda url: post_json(f"{url}/v1/cache/clear", admin_token, {}), urls)
                )
            times_ms.append(time_statement(urls[0], token, next(runs), rows))
        warm_ms = [time_statement(urls[0], token, next(runs), rows) for _ in range(WARM_RUN_COUNT)]
        changed_ms = []
        for _ in range(WARM_RUN_COUNT):
            for _ in range(COMMITS_PER_RUN):
                commit_sql(loader_url, admin_token, [OTHER_TENANTS_INSERT])
            changed_ms.append(time_statement(urls[0], token, next(runs), rows))
        columns = [times_ms[:1], times_ms[1:], warm_ms, changed_ms]
        print(name, " | ".join(" ".join(f"{ms:.0f}" for ms in column) for column in columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=24, help="each gets one of the last cores")
    parser.add_argument("--rows", type=int, default=54_000_000)
    parser.add_argument("--base-port", type=int, default=27000)
    parser.add_argument("--disable", default="routing", help="of the query nodes")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="fragments-") as name, ExitStack() as stack:
        cluster = [LOCKSTEP, "cluster"]
        stack.callback(subprocess.run, [*cluster, "down", f"--dir={name}"], capture_output=True)
        up_options = [
            *(f"--dir={name}", f"--base-port={options.base_port}", "--nodes=1"),
            *("--catalog-nodes=1", "--store-profile=s3", "--retention=20s", "--jvm-option=-Xmx3g"),
            "--node-option=duties=ingest,sequencer,maintenance",
            "--node-option=disable=routing,fragments,warm_up",
        ]
        subprocess.check_output([*cluster, "up", *up_options])
        token = json.loads(Path(name, "cluster.json").read_text())["token"]
        loader_url = f"http://127.0.0.1:{options.base_port}"
        urls = start_query_nodes(stack, Path(name), options)
        load_events(loader_url, token, options.rows)
        wait_until_compacted(loader_url, token)
        measure_statements(loader_url, urls, token)


if __name__ == "__main__":
    main()
