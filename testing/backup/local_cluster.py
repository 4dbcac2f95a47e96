"""Controls a cluster of ``lockstep cluster up`` through the CLI, the HTTP API and signals."""

import csv
import itertools
import json
import os
import signal
import subprocess
import time
import urllib.request
import uuid
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet

import lockstep

REQUEST_TIMEOUT_S = 15
RETRY_TIMEOUT_S = 180
RETRIED_STATUSES = (429, 503)
IMPORT_BUCKET = "landing"


@dataclass(frozen=True)
class LocalCluster:
    launcher: Path
    directory: Path

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self.launcher), *arguments, f"--dir={self.directory}"]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.build_command(*arguments), text=True)

    def read_records(self, *arguments: str) -> list[dict[str, str]]:
        return list(csv.DictReader(self.run_command(*arguments, "--format=csv").splitlines()))

    def stop_processes(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_command("cluster", "down")

    def read_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def list_processes(self, role: str) -> list[Any]:
        return [item for item in self.read_description()["processes"] if item["role"] == role]

    def kill_processes(self) -> None:
        for process in self.read_description()["processes"]:
            os.kill(process["pid"], signal.SIGKILL)

    def create_client(self, token: str | None = None) -> lockstep.Client:
        return lockstep.Client(
            [node["url"] for node in self.list_processes("node")],
            token or self.read_description()["token"],
            request_timeout_s=REQUEST_TIMEOUT_S,
        )

    def fetch_text(
        self,
        process: Any,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> str:
        headers = {"Authorization": f"Bearer {self.read_description()['token']}", **(headers or {})}
        request = urllib.request.Request(process["url"] + path, body, headers=headers)
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
            return str(response.read(), "utf-8")

    def fetch_store_stats(self) -> Any:
        return json.loads(self.fetch_text(self.list_processes("store")[0], "/-/stats"))

    def replace_by_import(self, table: str, rows: pa.Table) -> int:
        """Replaces the rows of ``table`` with one imported file, and returns the version."""
        key = uuid.uuid4().hex
        operations = [
            {"op": "sql", "sql": f"TRUNCATE {table}"},
            {"op": "import", "table": table, "uris": [self.upload_file(f"{key}.parquet", rows)]},
        ]
        body = json.dumps({"base_version": "latest", "operations": operations}).encode()
        headers = {"Idempotency-Key": key, "Content-Type": "application/json"}
        nodes = itertools.cycle(self.list_processes("node"))
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            try:
                response = self.fetch_text(next(nodes), "/v1/commits", body, headers)
                return int(json.loads(response)["version"])
            except (OSError, HTTPException) as error:  # The node is killed or frozen.
                is_refused = isinstance(error, HTTPError) and error.code not in RETRIED_STATUSES
                if is_refused or time.monotonic() > deadline:
                    raise
                time.sleep(1)

    def upload_file(self, name: str, rows: pa.Table) -> str:
        """Stores a Parquet file outside the warehouse, and returns its URI."""
        credentials = self.read_description()["store_credentials"]
        store = pyarrow.fs.S3FileSystem(
            access_key=credentials["access_key_id"],
            secret_key=credentials["secret_access_key"],
            region="us-east-1",
            endpoint_override=self.list_processes("store")[0]["url"],
        )
        pyarrow.parquet.write_table(rows, f"{IMPORT_BUCKET}/{name}", filesystem=store)
        return f"s3://{IMPORT_BUCKET}/{name}"

    def list_backup_options(self) -> list[str]:
        """Returns the options with which another cluster keeps its backups in this one's store."""
        credentials = self.read_description()["store_credentials"]
        options = {
            "backup-prefixes": "s3://backups/",
            "backup-endpoints": self.list_processes("store")[0]["url"],
            "backup-access-key-id": credentials["access_key_id"],
            "backup-secret-access-key": credentials["secret_access_key"],
        }
        return [f"--node-option={name}={value}" for name, value in options.items()]
