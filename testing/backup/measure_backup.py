"""Measures the query p99 during and between backups, and checks that they copy only new objects."""

import argparse
import json
import re
import statistics
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster

BACKUP_REQUEST = json.dumps({"uri": "s3://backups/measured"}).encode()
SAMPLE_INTERVAL_S = 1
SAMPLE_PATTERN = re.compile(r"\s*(?P<elapsed_s>\d+) s \| query .*? p99 +(?P<p99_ms>\S+)")


@dataclass(frozen=True)
class Interval:
    start_s: float
    end_s: float

    def compute_overlap_s(self, other: "Interval") -> float:
        return max(0, min(self.end_s, other.end_s) - max(self.start_s, other.start_s))


def read_samples(lines: Iterable[str], log_path: Path) -> dict[Interval, float]:
    """Returns the query p99 in ms of each progress line of ``lockstep bench``."""
    samples = {}
    with log_path.open("w", buffering=1) as log:
        for line in lines:
            log.write(line)
            if match := SAMPLE_PATTERN.match(line):
                now_s = time.monotonic()
                samples[Interval(now_s - SAMPLE_INTERVAL_S, now_s)] = float(match["p99_ms"])
    return samples


def create_backup(cluster: LocalCluster, backup_store: LocalCluster, index: int) -> Interval:
    nodes = cluster.list_processes("node")
    node = nodes[index % len(nodes)]
    before = backup_store.fetch_store_stats()
    start_s = time.monotonic()
    response = json.loads(cluster.fetch_text(node, "/v1/backups", BACKUP_REQUEST).splitlines()[-1])
    end_s = time.monotonic()
    after = backup_store.fetch_store_stats()
    assert "result" in response, f"{response=}"
    copied_count = response["result"]["copied_object_count"]
    new_count = after["object_count"] - before["object_count"]
    request_counts = {
        method: after["requests"][method] - before["requests"][method] for method in ("HEAD", "PUT")
    }
    print(
        f"Backup {index}: {end_s - start_s:.1f} s, {response['result']['copied_bytes'] >> 20} MiB,"
        f" {copied_count=}, {new_count=}, {request_counts}",
        flush=True,
    )
    # A copy keeps its key, so copying an object again would not raise the store's object count.
    assert copied_count <= new_count, f"{copied_count=} exceeds {new_count=}"
    return Interval(start_s, end_s)


def print_latencies(samples: dict[Interval, float], backups: list[Interval]) -> None:
    groups: dict[str, list[float]] = {"steady": [], "first backup": [], "later backups": []}
    for interval, p99_ms in samples.items():
        overlaps_s = [interval.compute_overlap_s(backup) for backup in backups]
        if not any(overlaps_s):
            groups["steady"].append(p99_ms)
        elif max(overlaps_s) >= SAMPLE_INTERVAL_S / 2:
            groups["first backup" if overlaps_s[0] else "later backups"].append(p99_ms)
    print(f"Query p99 in ms, of samples of {SAMPLE_INTERVAL_S} s:")
    for name, values in groups.items():
        assert values, f"no sample in group {name!r}; raise --duration-s"
        median_ms = statistics.median(values)
        print(
            f"{name}: {len(values)} samples, median {median_ms:.2f}"
            f" ({median_ms / statistics.median(groups['steady']):.2f} times steady),"
            f" mean {statistics.mean(values):.2f}, max {max(values):.2f}"
        )


def measure_backups(options: argparse.Namespace, exit_stack: ExitStack) -> None:
    backup_store = LocalCluster(options.launcher, options.dir / "backup-store")
    cluster = LocalCluster(options.launcher, options.dir / "original")
    exit_stack.callback(backup_store.stop_processes)
    exit_stack.callback(cluster.stop_processes)
    up_command = ("cluster", "up", "--store-profile=s3")
    backup_store.run_command(*up_command, "--nodes=0", "--catalog-nodes=1")
    cluster.run_command(*up_command, *backup_store.list_backup_options())
    command = cluster.build_command(
        "bench",
        f"--scale={options.scale}",
        f"--warm-up={options.warm_up_s}s",
        f"--duration={options.duration_s}s",
        f"--sample-interval={SAMPLE_INTERVAL_S}s",
        *("--history-rows=300000", "--preload-window=1m"),
    )
    executor = exit_stack.enter_context(ThreadPoolExecutor(1))
    bench = exit_stack.enter_context(
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    )
    exit_stack.callback(bench.kill)
    assert bench.stdout
    for line in bench.stdout:
        if (match := SAMPLE_PATTERN.match(line)) and int(match["elapsed_s"]) > 0:
            break
        if "| query" not in line:
            print(line, end="", flush=True)
    last_start_s = time.monotonic() + options.duration_s - options.pause_s
    samples = executor.submit(read_samples, bench.stdout, options.dir / "bench.log")
    backups: list[Interval] = []
    while bench.poll() is None and time.monotonic() + options.pause_s < last_start_s:
        time.sleep(options.pause_s)
        backups.append(create_backup(cluster, backup_store, len(backups)))
    print_latencies(samples.result(), backups)
    assert bench.wait() == 0, f"{bench.returncode=}; see bench.log"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, required=True, help="the path of bin/lockstep")
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for the clusters")
    parser.add_argument("--scale", type=float, default=1, help="of the reference load")
    parser.add_argument("--warm-up-s", type=int, default=45, help="of the benchmark")
    parser.add_argument("--duration-s", type=int, default=180, help="of the benchmark")
    parser.add_argument("--pause-s", type=int, default=10, help="the time between two backups")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    with ExitStack() as exit_stack:
        measure_backups(options, exit_stack)


if __name__ == "__main__":
    main()
