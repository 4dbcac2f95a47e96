#!/usr/bin/env python3
"""Runs `lockstep bench` on a new local cluster, and prints latencies beside the CPU time by thread.

Options that are not listed here go to `lockstep bench`. Linux only.
See journal/heap-growth.md.
"""

import argparse
import csv
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

LOCKSTEP = Path(__file__).resolve().parents[2] / "bin" / "lockstep"
NODE_THREAD_GROUPS = {
    "carrier": "ForkJoinPool",
    "jit": "C[12] Compiler",
    "gc": "Z[A-Z]|GC Thread|G1 |Shenandoah",
    "compact": "compaction|major-compac",
    "serial": "critical",
    "other": "",
}
CPU_COLUMNS = [*NODE_THREAD_GROUPS, "bench", "store", "catalog", "kernel", "steal", "idle"]
# Each column is the sum of the time series that match its pattern, divided by its unit.
SERIES_COLUMNS = {
    "q/s": (r"query\.per_s", 1),
    "q50": (r"query\.p50_ms", 1),
    "q99": (r"query\.p99_ms", 1),
    "c/s": (r"commit\.per_s", 1),
    "c50": (r"commit\.p50_ms", 1),
    "c99": (r"commit\.p99_ms", 1),
    "retry/s": ("client_retries_per_s", 1),
    "files": ("files_per_query", 1),
    "backlog": ("lockstep_compaction_backlog", 1000),
    "get/s": (r"store_requests_per_s\{GET\}", 1),
    "drop/s": ("lockstep_dropped_pushes_per_s", 1),
    "GiB": (r"resident_bytes\{node.*", 1 << 30),
}
SUMMARY_LINE = re.compile(r"(query|commit|failed_\w+|cores\{\w+\}) |PASSED|FAILED")
PROGRESS_LINE = re.compile(r" *(-?\d+) s \|")


class CpuSampler:
    def __init__(self, roles_by_pid: dict[int, str]) -> None:
        self.roles_by_pid = roles_by_pid
        self.previous_ticks: dict[tuple[str, str], int] = {}
        self.previous_time = time.monotonic()

    def sample_cores(self) -> dict[str, float]:
        """Return the cores used by each of CPU_COLUMNS since the previous call."""
        ticks = read_machine_ticks()
        for pid, role in self.roles_by_pid.items():
            ticks |= read_process_ticks(pid, role)
        now = time.monotonic()
        totals: Counter[str] = Counter()
        for key, count in ticks.items():
            totals[key[0]] += count - self.previous_ticks.get(key, 0)
        elapsed_ticks = (now - self.previous_time) * os.sysconf("SC_CLK_TCK")
        self.previous_ticks, self.previous_time = ticks, now
        return {column: totals[column] / elapsed_ticks for column in CPU_COLUMNS}


def read_machine_ticks() -> dict[tuple[str, str], int]:
    cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    ticks = {}
    for name, *fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cpu_names:
            _, _, system, idle, io_wait, irq, soft_irq, steal = map(int, fields[:8])
            ticks["kernel", name] = system + irq + soft_irq
            ticks["idle", name] = idle + io_wait
            ticks["steal", name] = steal
    return ticks


def read_process_ticks(pid: int, role: str) -> dict[tuple[str, str], int]:
    ticks = {}
    for path in Path(f"/proc/{pid}").glob("task/*/stat" if role == "node" else "stat"):
        try:
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:  # The thread has ended.
            continue
        groups = (group for group, pattern in NODE_THREAD_GROUPS.items() if re.match(pattern, name))
        column = next(groups) if role == "node" else role
        ticks[column, str(path)] = sum(map(int, fields.split()[11:13]))
    return ticks


def read_roles(cluster_directory: Path) -> dict[int, str]:
    processes = json.loads((cluster_directory / "cluster.json").read_text())["processes"]
    return {process["pid"]: process["role"] for process in processes if process.get("pid")}


def format_number(value: float) -> str:
    return f"{value:.1f}".removesuffix(".0") if value < 10 else f"{value:.0f}"


def print_intervals(series_file: Path, cores_by_second: dict[int, dict[str, float]]) -> None:
    values: dict[int, dict[str, float]] = defaultdict(lambda: dict.fromkeys(SERIES_COLUMNS, 0.0))
    with series_file.open() as lines:
        for row in csv.DictReader(lines):
            for column, (pattern, unit) in SERIES_COLUMNS.items():
                if re.fullmatch(pattern, row["series"]):
                    values[round(float(row["elapsed_s"]))][column] += float(row["value"]) / unit
    print("end_s", *SERIES_COLUMNS, "|", *CPU_COLUMNS)
    for second, cores in cores_by_second.items():
        print(second, *map(format_number, values[second].values()), end=" | ")
        print(*map(format_number, cores.values()))


def run_benchmark(directory: Path, bench_options: list[str]) -> int:
    """Return the exit code of `lockstep bench`."""
    series_file = directory / "series.csv"
    command = [str(LOCKSTEP), "bench", f"--dir={directory}", f"--csv={series_file}"]
    cores_by_second = {}
    summary = []
    with subprocess.Popen(
        command + bench_options, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        sampler = CpuSampler(read_roles(directory) | {bench.pid: "bench"})
        with (directory / "logs" / "bench.log").open("w", buffering=1) as log:
            for line in bench.stdout or []:
                log.write(line)
                if line.startswith("Running ingest"):
                    sampler.sample_cores()
                elif progress := PROGRESS_LINE.match(line):
                    sampler.roles_by_pid |= read_roles(directory)
                    cores_by_second[int(progress[1])] = sampler.sample_cores()
                elif SUMMARY_LINE.match(line):
                    summary.append(" ".join(line.split()))
    if not summary:
        sys.exit((directory / "logs" / "bench.log").read_text())
    print_intervals(series_file, cores_by_second)
    print(*summary, sep="; ")
    return bench.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cluster-options", default="", help="options of `lockstep cluster up`")
    arguments, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="capacity-") as directory:
        cluster = [str(LOCKSTEP), "cluster"]
        options = ["--store-profile=s3", *shlex.split(arguments.cluster_options)]
        try:
            subprocess.check_output([*cluster, "up", "--dir", directory, *options])
            return run_benchmark(Path(directory), bench_options)
        finally:
            subprocess.check_output([*cluster, "down", "--dir", directory])


if __name__ == "__main__":
    sys.exit(main())
