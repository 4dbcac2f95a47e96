"""Starts the two servers on loopback. Each context manager yields a connection string."""

import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LAUNCHER = Path(__file__).parents[3] / "bin" / "lockstep"


@contextmanager
def start_postgresql(binary_directory: Path) -> Iterator[str]:
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    password = secrets.token_hex()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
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


@contextmanager
def start_lockstep() -> Iterator[str]:
    with tempfile.TemporaryDirectory(prefix="lockstep-cluster-") as directory:
        options = ["--nodes=1", "--catalog-nodes=1", "--jvm-option=-Xmx1g"]
        try:
            command = [str(LAUNCHER), "cluster", "up", "--dir", directory, *options]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            yield read_connection_string(Path(directory))
        finally:
            command = [str(LAUNCHER), "cluster", "down", "--dir", directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def read_connection_string(cluster_directory: Path) -> str:
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    port = next(process["pg_port"] for process in cluster["processes"] if process.get("pg_port"))
    return f"host=127.0.0.1 port={port} user=lockstep password={cluster['token']} dbname=lockstep"
