"""Kills, freezes and restarts the processes of a local cluster, one fault at a time."""

import os
import random
import shutil
import signal
import subprocess
import time
from typing import Any

from history_events import Fault
from local_cluster import LocalCluster
from recording import Recording

READY_TIMEOUT_S = 180
# One node answers its own requests from files, as it would for tables far above its memory.
FILE_NODE_OPTIONS = [
    "--node-option=disable=routing,resident_tables,warm_up",
    "--node-option=memory-cache-size=2MiB",
    "--node-option=cache-size=16MiB",
]
FAULT_KINDS = [
    "node-kill",
    "node-pause",
    "node-drain",
    "node-empty-disk",
    "sequencer-kill",
    "sequencer-pause",
    "store-kill",
    "store-pause",
    "catalog-kill",
    "catalog-pause",
]


class FaultInjector:
    def __init__(self, cluster: LocalCluster, recording: Recording, choices: random.Random) -> None:
        self._cluster = cluster
        self._recording = recording
        self._choices = choices

    def inject_fault(self, kind: str) -> None:
        self.restart_exited_processes()
        role, _, action = kind.partition("-")
        process, start_time = self._choose_process(role), time.monotonic()
        if action == "pause":
            os.kill(process["pid"], signal.SIGSTOP)
            try:
                time.sleep(self._choices.uniform(2, 15))
            finally:
                os.kill(process["pid"], signal.SIGCONT)
        else:
            _stop_process(process, signal.SIGTERM if action == "drain" else signal.SIGKILL)
            if action == "empty-disk":
                shutil.rmtree(process["data_directory"])
            time.sleep(self._choices.uniform(0, 4))
            self._start_process(process)
        self._wait_until_ready()
        fault = Fault(kind, process["name"], start_time, time.monotonic())
        self._recording.history.write_event(fault)

    def restart_with_empty_nodes(self) -> None:
        self.restart_exited_processes()
        for process in self._cluster.read_description()["processes"]:
            _stop_process(process, signal.SIGKILL)
        for process in self._cluster.list_processes("node"):
            shutil.rmtree(process["data_directory"])
        self._cluster.run_command("cluster", "up")
        self.restart_file_node()

    def restart_file_node(self) -> None:
        """Gives the last node ``FILE_NODE_OPTIONS``, which ``cluster up`` cannot."""
        node = self._cluster.list_processes("node")[-1]
        _stop_process(node, signal.SIGKILL)
        self._start_process(node)
        self._wait_until_ready()

    def restart_exited_processes(self) -> None:
        for process in self._cluster.read_description()["processes"]:
            if not _is_running(process):
                self._recording.record_failure("CLUSTER_HEALTH", f"{process['name']} has exited")
                self._start_process(process)

    def _start_process(self, process: Any) -> None:
        is_file_node = process["name"] == self._cluster.list_processes("node")[-1]["name"]
        options = FILE_NODE_OPTIONS if is_file_node else []
        self._cluster.run_command("cluster", "start", process["name"], *options)

    def _choose_process(self, role: str) -> Any:
        if role != "sequencer":
            return self._choices.choice(self._cluster.list_processes(role))
        name = self._recording.api.fetch_json("GET", "/v1/status").get("sequencer")
        nodes = self._cluster.list_processes("node")
        return next((node for node in nodes if node["name"] == name), nodes[0])

    def _wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        command = self._cluster.build_command("cluster", "status")
        while (status := subprocess.run(command, capture_output=True, text=True)).returncode:
            if time.monotonic() > deadline:
                self._recording.record_failure("CLUSTER_HEALTH", f"not ready: {status.stdout}")
                return
            self.restart_exited_processes()
            time.sleep(3)


def _is_running(process: Any) -> bool:
    command = ["ps", "-L", "-o", "state=", "-p", str(process["pid"])]
    return bool(set(subprocess.run(command, capture_output=True).stdout.split()) - {b"Z"})


def _stop_process(process: Any, signal_number: signal.Signals) -> None:
    os.kill(process["pid"], signal_number)
    while _is_running(process):
        time.sleep(0.1)
