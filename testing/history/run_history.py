"""Records large commits and dashboards under faults, and checks every answer against a model."""

import argparse
import sys
from collections import Counter
from pathlib import Path

from history_checker import CHECKS, check_history
from history_events import Commit, Expiry, Fault, HistoryWriter, Page, read_history
from history_recorder import HistoryRecorder
from http_api import HttpApi
from local_cluster import LocalCluster
from process_faults import FAULT_KINDS
from recording import Recording

PRINTED_VIOLATION_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.epilog = "Other options are passed to `lockstep cluster up`."
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory")
    parser.add_argument("--check-only", action="store_true", help="check the history in --dir")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--retention-s", type=int, default=60)
    parser.add_argument("--max-row-count", type=int, default=40_000, help="of one operation")
    parser.add_argument("--rate-factor", type=float, default=1, help="shortens clients' pauses")
    parser.add_argument("--node-count", type=int, default=4)
    parser.add_argument("--heap-size", default="1g")
    parser.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=FAULT_KINDS)
    arguments, cluster_options = parser.parse_known_args()
    arguments.cluster_options = cluster_options
    return arguments


def record_history(arguments: argparse.Namespace, path: Path) -> None:
    cluster = LocalCluster(arguments.launcher, arguments.dir / "cluster")
    arguments.dir.mkdir()
    try:
        cluster.run_command(
            *("cluster", "up", f"--nodes={arguments.node_count}", "--catalog-nodes=1"),
            f"--retention={arguments.retention_s}s",
            f"--jvm-option=-Xmx{arguments.heap_size}",
            *("--node-option=cache-size=128MiB", "--node-option=query-memory=512MiB"),
            *("--node-option=compacted-file-size=8MiB", "--node-option=fragment-rows=20000"),
            "--node-option=shard-size=64KiB",
            *arguments.cluster_options,
        )
        nodes = cluster.list_processes("node")
        api = HttpApi([node["url"] for node in nodes], cluster.read_description()["token"])
        ports = [node["pg_port"] for node in nodes]
        recording = Recording(
            HistoryWriter(path), api, ports, arguments.retention_s, arguments.max_row_count
        )
        recorder = HistoryRecorder(cluster, recording, arguments.seed)
        recorder.record_history(arguments.duration_s, arguments.rate_factor, arguments.faults)
        print("Retryable errors:", dict(recording.retryable_error_counts))
    finally:
        cluster.stop_processes()


def print_verdict(path: Path) -> bool:
    """Returns whether every check has run, and none has failed."""
    events = read_history(path)
    counts: Counter[str] = Counter()
    for event in events:
        if isinstance(event, Commit):
            counts[f"commits {event.state}"] += 1
            for operation in event.operations if event.version else []:
                counts[f"{operation.op} operations"] += 1
                counts["rows"] += operation.rows.row_count if operation.rows else 0
        elif isinstance(event, Page):
            counts[f"{event.interface} statements"] += len(event.results)
            counts["stale pages"] += bool(event.staleness_ms)
        elif isinstance(event, Expiry | Fault):
            counts[f"{type(event).__name__.lower()} events"] += 1
    print("Recorded:", dict(sorted(counts.items())), flush=True)
    verdict = check_history(events)
    for check, messages in verdict.violations.items():
        for message in messages[:PRINTED_VIOLATION_COUNT]:
            print(f"{check}: {message}")
    for check in dict.fromkeys([*CHECKS, *verdict.violations]):
        violation_count = len(verdict.violations.get(check, []))
        print(f"{check:22}{verdict.check_counts[check]:8} checks{violation_count:8} violations")
    return not verdict.violations and all(verdict.check_counts[check] for check in CHECKS)


def main() -> None:
    arguments = parse_arguments()
    path = arguments.dir / "history.jsonl"
    if not arguments.check_only:
        record_history(arguments, path)
    sys.exit(0 if print_verdict(path) else 1)


if __name__ == "__main__":
    main()
