"""Drivers that need their own runtime, and PgBouncer. Each program asserts its own results."""

import os
import subprocess
from dataclasses import replace
from pathlib import Path

import psycopg
import pytest

from differential.servers import Node, find_free_port
from tools.support import PROGRAM_DIRECTORY, TOOLS_DIRECTORY, run_server

pytestmark = pytest.mark.slow
DEBIAN_DIRECTORY = TOOLS_DIRECTORY / "debian/usr"


@pytest.mark.parametrize(
    "command",
    [
        "adbc/bin/python check_adbc.py",
        "connectorx/bin/python check_connectorx.py",
        "compilers/bin/node check_node_postgres.cjs",
        "compilers/bin/go run check_go_drivers.go",
    ],
)
def test_program_succeeds(command: str, node: Node, dataset: str) -> None:
    runtime, *arguments = command.split()
    environment = os.environ | {
        "NODE_PATH": str(TOOLS_DIRECTORY / "node/node_modules"),
        "GOPATH": str(DEBIAN_DIRECTORY / "share/gocode"),
        "GOCACHE": str(TOOLS_DIRECTORY / "go-cache"),
        "GO111MODULE": "off",
        "GOTOOLCHAIN": "local",
        "CGO_ENABLED": "0",
    }
    subprocess.run(
        [TOOLS_DIRECTORY / runtime, *arguments, node.uri, dataset],
        cwd=PROGRAM_DIRECTORY,
        env=environment,
        check=True,
    )


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_pgbouncer_keeps_clients_settings_apart(
    pool_mode: str, node: Node, dataset: str, tmp_path: Path
) -> None:
    proxy = replace(node, port=find_free_port())
    (tmp_path / "users").write_text(f'"lockstep" "{node.token}"\n')
    lines = [
        "[databases]",
        f"lockstep = host=127.0.0.1 port={node.port} pool_size=1 pool_mode={pool_mode}",
        "[pgbouncer]",
        "listen_addr = 127.0.0.1",
        f"listen_port = {proxy.port}",
        "unix_socket_dir =",
        f"auth_file = {tmp_path / 'users'}",
        # PgBouncer refuses to run as root.
        "user = nobody" if os.geteuid() == 0 else "",
    ]
    (tmp_path / "config").write_text("\n".join(lines))
    environment = {"LD_LIBRARY_PATH": ":".join(map(str, DEBIAN_DIRECTORY.glob("lib/*-gnu")))}
    with run_server(
        [DEBIAN_DIRECTORY / "sbin/pgbouncer", tmp_path / "config"], proxy.port, environment
    ):
        for zone, expected_hour in [("Asia/Tokyo", 9), ("UTC", 0), ("Europe/London", 1)]:
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("PGTZ", zone)
                with psycopg.connect(proxy.uri) as connection:
                    cursor = connection.execute(
                        "SELECT extract(hour FROM timestamptz '2026-07-01 00:00Z'), count(*)"
                        f" FROM {dataset}.events WHERE vehicle_id = %s",
                        [7],
                    )
                    assert cursor.fetchall() == [(expected_hour, 2)]
