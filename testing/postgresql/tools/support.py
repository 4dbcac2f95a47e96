"""Helpers that the tests of several tools share."""

import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg

ROOT_DIRECTORY = Path(__file__).parents[3]
TOOLS_DIRECTORY = ROOT_DIRECTORY / ".tools"
PROGRAM_DIRECTORY = Path(__file__).parent / "programs"
STARTUP_TIMEOUT_SECONDS = 120


@contextmanager
def run_server(command: list[str | Path], port: int, environment: dict[str, str]) -> Iterator[None]:
    """Starts `command`, waits until it listens on `port`, and stops it afterwards."""
    with subprocess.Popen(command, env=environment) as process:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while True:
                with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                    break
                assert process.poll() is None, f"{command[0]} has exited"
                assert time.monotonic() < deadline, f"nothing listens on port={port}"
                time.sleep(0.1)
            yield
        finally:
            process.terminate()


@contextmanager
def run_ingest(uri: str, dataset: str) -> Iterator[None]:
    """Commits up to ten events a second, and reconnects after a failure."""
    stop_event = threading.Event()

    def commit_events() -> None:
        while not stop_event.wait(0.1):
            with (
                suppress(psycopg.OperationalError),
                psycopg.connect(uri, autocommit=True) as writer,
            ):
                while not stop_event.wait(0.1):
                    writer.execute(
                        f"INSERT INTO {dataset}.events (event_time, vehicle_id, distance_m)"
                        " VALUES ('2027-01-07 12:00', 7, 1)"
                    )

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(commit_events)
        try:
            yield
        finally:
            stop_event.set()
            future.result()
