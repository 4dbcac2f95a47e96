#!/usr/bin/env python3
"""Measures the latency of ordinary tenants beside one tenant's flood.

bin/measure-tenants runs it in place of `lockstep bench`.
"""

import argparse
import asyncio
import json
import os
import random
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

STATEMENTS = {
    "light": "SELECT kind, sum(amount) FROM shop.orders GROUP BY kind",
    "heavy": "SELECT id % 1000 AS k, sum(amount) FROM shop.events GROUP BY k ORDER BY 2 LIMIT 5",
    "duckdb": "SELECT approx_quantile(amount, 0.5) FROM shop.events",
    "light_duckdb": "SELECT approx_quantile(amount, 0.5) FROM shop.orders",
}
OTHER_RATES = {"light": 200, "light_duckdb": 10}
OTHER_TENANT_COUNT = 8
MAX_CONNECTIONS = 1000


@dataclass
class Results:
    latencies_ms: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    statuses: Counter[int] = field(default_factory=Counter)


def post_json(url: str, path: str, body: object) -> Any:
    connection = HTTPConnection(urlsplit(url).netloc)
    headers = {
        "Authorization": f"Bearer {os.environ['LOCKSTEP_TOKEN']}",
        "Content-Type": "application/json",
        "Idempotency-Key": str(uuid.uuid4()),
    }
    connection.request("POST", path, json.dumps(body), headers)
    response = connection.getresponse()
    if response.status != 200:
        raise RuntimeError(f"POST {path} returned status={response.status}: {response.read()!r}")
    return json.load(response)


def create_tenants(url: str) -> list[str]:
    """Return the tokens. The first is that of the flooding tenant, which owns the large table."""
    columns = "i AS id, i % 7 AS kind, i * 7919 % 10007 AS amount"
    statements = [
        "CREATE SCHEMA shop",
        f"CREATE TABLE shop.orders AS SELECT i % 10 AS tenant, {columns} FROM range(10000) t(i)",
        f"CREATE TABLE shop.events AS SELECT i * 0 AS tenant, {columns} FROM range(500000) t(i)",
        "CREATE POLICY own ON ALL TABLES IN SCHEMA shop USING (tenant = lockstep_claim('tenant'))",
    ]
    for sql in statements:
        post_json(url, "/v1/commits", {"operations": [{"op": "sql", "sql": sql}]})
    return [
        post_json(
            url,
            "/v1/tokens",
            {"name": "tenant", "read": ["shop"], "claims": {"tenant": str(index)}},
        )["token"]
        for index in range(1 + OTHER_TENANT_COUNT)
    ]


async def send_queries(url: str, tokens: list[str], rates: dict[str, int], seconds: int) -> Results:
    """Send Poisson arrivals. An arrival that finds MAX_CONNECTIONS busy is dropped."""
    address = urlsplit(url)
    results = Results()
    idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send_query(kind: str) -> None:
        start_time = time.monotonic()
        reader, writer = (
            idle_connections.pop()
            if idle_connections
            else await asyncio.open_connection(address.hostname, address.port)
        )
        body = json.dumps({"sql": STATEMENTS[kind]})
        writer.write(
            f"POST /v1/query HTTP/1.1\r\nHost: {address.netloc}\r\n"
            f"Authorization: Bearer {random.choice(tokens)}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        idle_connections.append((reader, writer))
        results.statuses[int(head.split()[1])] += 1
        results.latencies_ms[kind].append(1000 * (time.monotonic() - start_time))

    sent_count = 0
    next_time = time.monotonic()
    end_time = next_time + seconds
    async with asyncio.TaskGroup() as tasks:
        while rates and next_time < end_time:
            await asyncio.sleep(next_time - time.monotonic())
            while next_time <= time.monotonic():
                next_time += random.expovariate(sum(rates.values()))
                if sent_count - results.statuses.total() < MAX_CONNECTIONS:
                    sent_count += 1
                    kind = random.choices(list(rates), list(rates.values()))[0]
                    tasks.create_task(send_query(kind))
    for _, writer in idle_connections:
        writer.close()
    return results


def run_generator(url: str, tokens: list[str], rates: dict[str, int], seconds: int) -> Results:
    return asyncio.run(send_queries(url, tokens, rates, seconds))


def format_percentiles(latencies_ms: list[float]) -> str:
    ordered = sorted(latencies_ms)
    return "/".join(f"{ordered[int(len(ordered) * rank)]:.1f}" for rank in (0.5, 0.99))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["bench"])
    for option in ("--url", "--commit-url", "--store-url", "--csv"):
        parser.add_argument(option, help=argparse.SUPPRESS)
    parser.add_argument("--seconds", type=int, default=10, help="the length of each phase")
    parser.add_argument("--rounds", type=int, default=3, help="the rounds after the warm-up")
    parser.add_argument("--floods", default="light=8000,heavy=500,duckdb=100", help="KIND=RATE,...")
    arguments = parser.parse_args()
    url, seconds = arguments.url, arguments.seconds
    tokens = create_tenants(arguments.commit_url)
    pairs = [flood.split("=") for flood in arguments.floods.split(",")]
    floods = [{kind: int(rate)} for kind, rate in pairs]
    run_generator(url, tokens[:1], {"light": 500, "heavy": 5, "duckdb": 1, "light_duckdb": 10}, 30)
    for flood in floods:
        run_generator(url, tokens[:1], flood, seconds)
    run_generator(url, tokens[1:], OTHER_RATES, seconds)
    with ProcessPoolExecutor(1) as pool:
        for flood in [{}, *floods] * arguments.rounds:
            flooding = pool.submit(run_generator, url, tokens[:1], flood, seconds)
            others = run_generator(url, tokens[1:], OTHER_RATES, seconds)
            print(
                f"flood={flood} statuses={dict(flooding.result().statuses)};",
                f"others: statuses={dict(others.statuses)}, p50/p99 ms",
                *(
                    f"{kind}={format_percentiles(others.latencies_ms[kind])}"
                    for kind in OTHER_RATES
                ),
                flush=True,
            )


if __name__ == "__main__":
    main()
