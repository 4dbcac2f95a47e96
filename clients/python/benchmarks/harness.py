"""A local cluster, and the timing loop that the benchmarks share."""

import http.client
import json
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parents[3]
ARROW = "application/vnd.apache.arrow.stream"
JSON = "application/json"


class Cluster:
    def __init__(self, launcher: Path, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        node = next(process for process in description["processes"] if process["role"] == "node")
        self.launcher = launcher
        self.directory = directory
        self.token: str = description["token"]
        self.url: str = node["url"]
        self.postgresql_port: int = node["pg_port"]
        self.connection = http.client.HTTPConnection(urlsplit(self.url).netloc)

    def run_command(self, command: str, *arguments: str) -> None:
        line = [str(self.launcher), command, f"--dir={self.directory}", *arguments]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)

    def send_request(self, path: str, body: object, accept: str = JSON) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": JSON, "Accept": accept}
        headers["Idempotency-Key"] = uuid.uuid4().hex
        self.connection.request("POST", path, json.dumps(body).encode(), headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{path} returned status={response.status}: {content!r}")
        return content


@contextmanager
def start_cluster(launcher: Path, options: Sequence[str]) -> Iterator[Cluster]:
    """Starts one node, one catalog member and a store without added latency."""
    with tempfile.TemporaryDirectory(prefix="lockstep-benchmark-") as directory:
        command = [str(launcher), "cluster", "up", f"--dir={directory}", "--nodes=1"]
        try:
            subprocess.run(
                [*command, "--catalog-nodes=1", *options], check=True, stdout=subprocess.DEVNULL
            )
            yield Cluster(launcher, Path(directory))
        finally:
            subprocess.run(
                [launcher, "cluster", "down", f"--dir={directory}"], stdout=subprocess.DEVNULL
            )


def measure_median_ms(action: Callable[[], object], duration_s: float, min_count: int = 3) -> float:
    times_ms: list[float] = []
    deadline = time.perf_counter() + duration_s
    while len(times_ms) < min_count or time.perf_counter() < deadline:
        start = time.perf_counter()
        action()
        times_ms.append(1000 * (time.perf_counter() - start))
    return statistics.median(times_ms)
