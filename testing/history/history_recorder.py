"""Runs the writers, readers and faults of a history, and then audits the cluster."""

import random
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from commit_generator import HISTORY_HOURS, CommitGenerator
from commit_sender import CommitSender
from dashboard_queries import list_audit_queries
from history_events import Expiry, Lookup, Mechanisms
from http_api import create_request
from local_cluster import LocalCluster
from mechanism_counts import MechanismCounts
from page_reader import PageReader, Selection
from process_faults import FaultInjector
from recording import Recording
from workload_schema import CLONED_TABLES, DATASETS, TENANT_IDS, list_definitions

INITIAL_COMMIT_COUNT = 6
WRITER_COUNT = 3
READER_COUNT = 4
COLD_PAGE_COUNT = 60
AUDIT_TIMEOUT_S = 180


class HistoryRecorder:
    def __init__(self, cluster: LocalCluster, recording: Recording, seed: int) -> None:
        self._cluster = cluster
        self._recording = recording
        self._seed = seed
        self._injector = FaultInjector(cluster, recording, self._create_choices("faults"))
        self._mechanisms = MechanismCounts(recording.api)
        self._logged_version = 0

    def record_history(self, duration_s: float, rate_factor: float, fault_kinds: list[str]) -> None:
        self._injector.restart_file_node()
        self._load_tables()
        steps = self._create_steps()
        with ThreadPoolExecutor(len(steps)) as executor:
            for step, interval_s in steps:
                executor.submit(self._repeat_step, step, interval_s / rate_factor)
            try:
                self._inject_faults(time.monotonic() + duration_s, fault_kinds)
            finally:
                self._recording.stop_event.set()
        self._audit_tables()
        self._read_log()
        self._await_compaction()
        self._injector.restart_with_empty_nodes()
        self._look_up_keys()
        self._read_cold_pages()
        self._audit_tables()
        self._read_log()
        self._mechanisms.read_nodes()
        self._recording.history.write_event(Mechanisms(self._mechanisms.totals))
        self._cluster.run_command("verify")

    def _create_choices(self, name: str) -> random.Random:
        return random.Random(f"{self._seed}-{name}")

    def _create_writer(self, name: str) -> tuple[CommitGenerator, CommitSender]:
        generator = CommitGenerator(self._recording, self._create_choices(name))
        return generator, CommitSender(self._recording, name, self._seed)

    def _load_tables(self) -> None:
        recording = self._recording
        generator, sender = self._create_writer("setup")
        sender.send_commit([item for dataset in DATASETS for item in list_definitions(dataset)])
        for tenant_id in TENANT_IDS:
            body = {"name": f"t{tenant_id}", "read": DATASETS, "claims": {"tenant": str(tenant_id)}}
            token = recording.api.fetch_json("POST", "/v1/tokens", body)["token"]
            recording.tenant_tokens[tenant_id] = token
        for index in range(INITIAL_COMMIT_COUNT):
            create_write = partial(
                generator.create_write,
                row_count=recording.max_row_count,
                input_format="arrow",
                age_hours=HISTORY_HOURS * (1 - (index + 1) / INITIAL_COMMIT_COUNT),
            )
            tables = [f"{dataset}.{name}" for dataset in DATASETS for name in ("events", "trips")]
            sender.send_commit([create_write(table) for table in tables])

    def _create_steps(self) -> list[tuple[Callable[[], object], float]]:
        """Returns each client's step, with the mean time between two runs of it."""

        def create_writer_step(name: str, method_name: str) -> Callable[[], object]:
            generator, sender = self._create_writer(name)
            return lambda: sender.send_commit(getattr(generator, method_name)())

        steps: list[tuple[Callable[[], object], float]] = [
            (create_writer_step("definitions", "create_definition_change"), 6),
            (self._read_log, 2),
            (self._mechanisms.read_nodes, 3),
            (self._create_hold_step("tag"), 1),
            (self._create_hold_step("pin"), 1),
        ]
        for index in range(WRITER_COUNT):
            steps.append((create_writer_step(f"corrections{index}", "create_correction"), 2))
            steps.append((create_writer_step(f"ingest{index}", "create_ingest"), 1))
        steps += [(self._create_account_step(f"accounts{index}"), 3) for index in range(2)]
        for index in range(READER_COUNT):
            reader = PageReader(self._recording, self._create_choices(f"reader{index}"))
            steps.append((reader.read_random_page, 0.1))
        return steps

    def _create_account_step(self, name: str) -> Callable[[], object]:
        generator, sender = self._create_writer(name)
        choose_version = partial(self._recording.choose_version, self._create_choices(name), 8)
        return lambda: sender.send_commit(generator.create_account_write(), choose_version()[0])

    def _create_hold_step(self, kind: str) -> Callable[[], None]:
        """The step reads a tagged or pinned version after nothing else can be holding it."""
        recording = self._recording
        reader = PageReader(recording, self._create_choices(kind))

        def hold_version() -> None:
            start_time = time.monotonic()
            if kind == "tag":
                path = f"/v1/tags/held{int(start_time)}"
                hold = recording.api.fetch_json("PUT", path, {})
                selection = Selection({"tag": hold["tag"]}, hold["version"])
                recording.stop_event.wait(2 * recording.retention_s)
            else:
                version = recording.api.fetch_json("POST", "/v1/pins", {})["version"]
                end_time = start_time + recording.retention_s
                selection = Selection({"version": version}, version, end_time)
                recording.stop_event.wait(0.8 * recording.retention_s)
            for _ in range(10):
                reader.read_random_page(selection)
            if kind == "tag":
                recording.api.send_with_retries(create_request("DELETE", path))

        return hold_version

    def _repeat_step(self, step: Callable[[], object], interval_s: float) -> None:
        while not self._recording.stop_event.wait(random.uniform(0, 2 * interval_s)):
            try:
                step()
            except Exception:
                self._recording.record_failure("DOCUMENTED_ERRORS", traceback.format_exc(-3))

    def _inject_faults(self, end_time: float, kinds: list[str]) -> None:
        choices = self._create_choices("fault order")
        remaining_kinds: list[str] = []
        while time.monotonic() < end_time:
            time.sleep(choices.uniform(8, 20))
            if remaining_kinds := remaining_kinds or choices.sample(kinds, len(kinds)):
                self._injector.inject_fault(remaining_kinds.pop())

    def _read_log(self) -> None:
        """Records the commits of the TTL, which no client sends."""
        path = "/v1/log?limit=100"
        commits: list[Any] = []
        while True:
            page = self._recording.api.fetch_json("GET", path)
            commits += [item for item in page["commits"] if item["version"] > self._logged_version]
            if page.get("next_max_version", 0) <= self._logged_version:
                break
            path = f"/v1/log?limit=100&max_version={page['next_max_version']}"
        for commit in commits:
            self._logged_version = max(self._logged_version, commit["version"])
            if commit.get("message") == "expire rows":
                self._recording.history.write_event(Expiry(commit["version"], commit["tables"]))

    def _await_compaction(self) -> None:
        """Only without pending deletes does a scan count rows from the files' metadata."""
        api, deadline = self._recording.api, time.monotonic() + AUDIT_TIMEOUT_S
        for dataset in DATASETS:
            for table in CLONED_TABLES:
                body = {"sql": f"EXPLAIN SELECT count(*) FROM {dataset}.{table}"}
                while "predicate_deletes=0" not in str(api.fetch_json("POST", "/v1/query", body)):
                    if time.monotonic() > deadline:
                        message = f"{dataset}.{table} still has pending deletes"
                        self._recording.record_failure("CLUSTER_HEALTH", message)
                        break
                    time.sleep(1)
        self._mechanisms.read_nodes()

    def _read_cold_pages(self) -> None:
        """Reads compacted tables through empty caches, which no page under the load does."""
        reader = PageReader(self._recording, self._create_choices("cold pages"))
        for _ in range(COLD_PAGE_COUNT):
            reader.read_random_page(Selection(), is_repeated=False)

    def _look_up_keys(self) -> None:
        deadline = time.monotonic() + AUDIT_TIMEOUT_S
        for key in self._recording.keys:
            while True:
                outcome = self._recording.api.fetch_json("GET", f"/v1/commits/{key}")
                if outcome["state"] != "pending" or time.monotonic() > deadline:
                    break
                time.sleep(1)
            version = outcome["version"] if outcome["state"] == "committed" else None
            self._recording.history.write_event(Lookup(key, "get", outcome["state"], version))

    def _audit_tables(self) -> None:
        reader = PageReader(self._recording, self._create_choices("audit"))
        deadline = time.monotonic() + AUDIT_TIMEOUT_S
        for dataset in DATASETS:
            for query in list_audit_queries():
                while not reader.read_page("arrow", dataset, [query], Selection()):
                    if time.monotonic() > deadline:
                        self._recording.record_failure("CLUSTER_HEALTH", f"no result for {query}")
                        break
                    time.sleep(1)
