"""Starts the two servers on loopback."""

import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

LAUNCHER = Path(__file__).parents[3] / "bin" / "lockstep"


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextmanager
def start_postgresql(binary_directory: Path) -> Iterator[str]:
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    password = secrets.token_hex()
    port = find_free_port()
    with tempfile.TemporaryDirectory(prefix="lockstep-postgresql-data-") as directory:
        Path(directory, "password").write_text(password)
        if user:
            shutil.chown(directory, user)
            shutil.chown(Path(directory, "password"), user)

        def run_program(name: str, *arguments: str) -> None:
            command = [str(binary_directory / name), "--pgdata=data", *arguments]
            subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)

        # Lockstep orders text by code point, as this locale does.
        locale = "--locale=C.UTF-8"
        run_program("initdb", locale, "--no-sync", "-Utest", "--auth=md5", "--pwfile=password")
        options = f"-h 127.0.0.1 -p {port} -k '' -F -c jit=off"
        run_program("pg_ctl", "start", "--log=log", f"--options={options}")
        try:
            yield f"host=127.0.0.1 port={port} user=test password={password} dbname=postgres"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def run_cluster_command(command: str, cluster_directory: Path, *arguments: str) -> None:
    subprocess.run(
        [LAUNCHER, "cluster", command, "--dir", cluster_directory, *arguments],
        check=True,
        stdout=subprocess.DEVNULL,
    )


@contextmanager
def start_lockstep(node_count: int) -> Iterator[Path]:
    """Yields the directory of a new cluster."""
    with tempfile.TemporaryDirectory(prefix="lockstep-cluster-") as directory:
        options = [f"--nodes={node_count}", "--catalog-nodes=1", "--jvm-option=-Xmx1g"]
        try:
            run_cluster_command("up", Path(directory), *options)
            yield Path(directory)
        finally:
            run_cluster_command("down", Path(directory))


@dataclass(frozen=True)
class Node:
    name: str
    pid: int
    port: int
    token: str

    @property
    def uri(self) -> str:
        return f"postgresql://lockstep:{self.token}@127.0.0.1:{self.port}/lockstep"


def read_nodes(cluster_directory: Path) -> list[Node]:
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    return [
        Node(process["name"], process["pid"], process["pg_port"], cluster["token"])
        for process in cluster["processes"]
        if process["role"] == "node"
    ]
