"""A Superset server with the recipe of examples/superset, driven through its REST API."""

import json
import os
import random
import secrets
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from differential.servers import Node, find_free_port
from tools.support import ROOT_DIRECTORY, TOOLS_DIRECTORY, run_ingest, run_server

pytestmark = pytest.mark.slow
REFRESH_COUNT = 5
REFRESH_PAUSE_SECONDS = 3.5
METRIC = {"expressionType": "SQL", "sqlExpression": "sum(distance_m)", "label": "total"}


class SupersetClient:
    def __init__(self, port: int, password: str) -> None:
        self._url = f"http://127.0.0.1:{port}/api/v1/"
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor()
        )
        self._headers = {"Content-Type": "application/json"}
        login = {"username": "admin", "password": password, "provider": "db"}
        token = self.call_api("security/login", login)["access_token"]
        self._headers["Authorization"] = f"Bearer {token}"
        self._headers["X-CSRFToken"] = self.call_api("security/csrf_token/")["result"]

    def call_api(self, path: str, body: object = None) -> Any:
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self._url + path, content, self._headers)
        try:
            with self._opener.open(request) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            raise AssertionError(f"{path}: {error.read().decode()}") from error


@pytest.fixture
def superset(tmp_path: Path) -> Iterator[SupersetClient]:
    (tmp_path / "superset_config.py").write_text(
        "from lockstep_superset import FLASK_APP_MUTATOR, MUTATE_AFTER_SPLIT, SQL_QUERY_MUTATOR\n"
    )
    environment = os.environ | {
        "PYTHONPATH": f"{tmp_path}:{ROOT_DIRECTORY / 'examples/superset'}",
        "SUPERSET_HOME": str(tmp_path),
        "SUPERSET_SECRET_KEY": secrets.token_hex(),
        "FLASK_APP": "superset",
    }
    binary_directory = TOOLS_DIRECTORY / "superset/bin"
    password = secrets.token_hex()
    account = "--username admin --firstname admin --lastname admin --email admin@localhost"
    for arguments in ("db upgrade", f"fab create-admin {account} --password {password}", "init"):
        subprocess.run(
            [binary_directory / "superset", *arguments.split()], env=environment, check=True
        )
    port = find_free_port()
    options = f"--bind=127.0.0.1:{port} --workers=2 --threads=4 superset.app:create_app()"
    with run_server([binary_directory / "gunicorn", *options.split()], port, environment):
        yield SupersetClient(port, password)


def create_time_axis(grain: str) -> dict[str, str]:
    return {
        "columnType": "BASE_AXIS",
        "sqlExpression": "event_time",
        "label": "event_time",
        "timeGrain": grain,
    }


def test_connects_explores_and_refreshes_dashboard(
    superset: SupersetClient, node: Node, dataset: str
) -> None:
    database = {"database_name": "Lockstep", "sqlalchemy_uri": node.uri}
    assert superset.call_api("database/test_connection/", database) == {"message": "OK"}
    database_id = superset.call_api("database/", database)["id"]
    tables = superset.call_api(f"database/{database_id}/tables/?q=(schema_name:{dataset})")
    assert [table["value"] for table in tables["result"]] == ["events", "totals", "vehicles"]
    metadata = superset.call_api(
        f"database/{database_id}/table_metadata/?name=vehicles&schema={dataset}"
    )
    assert [column["name"] for column in metadata["columns"]] == ["vehicle_id", "depot"]

    sql_lab = {"database_id": database_id, "schema": dataset, "sql": "SELECT count(*) FROM events"}
    assert superset.call_api("sqllab/execute/", sql_lab)["data"] == [{"count": 3}]

    source = {"database": database_id, "schema": dataset}
    physical_id = superset.call_api("dataset/", source | {"table_name": "events"})["id"]
    join = {"table_name": "trips", "sql": "SELECT * FROM events JOIN vehicles USING (vehicle_id)"}
    virtual_id = superset.call_api("dataset/", source | join)["id"]
    dashboard_id = superset.call_api("dashboard/", {"dashboard_title": "Fleet"})["id"]
    charts: list[tuple[int, list[object]]] = [
        (physical_id, []),
        (physical_id, ["vehicle_id"]),
        (physical_id, [create_time_axis("PT1H")]),
        (virtual_id, []),
        (virtual_id, ["depot"]),
        (virtual_id, [create_time_axis("P1W"), "depot"]),
    ]

    def fetch_total(chart: tuple[int, list[object]]) -> int:
        time.sleep(random.uniform(0, 1))
        time_filter = {
            "col": "event_time",
            "op": "TEMPORAL_RANGE",
            "val": "2027-01-01 : 2027-02-01",
        }
        request = {
            "datasource": {"id": chart[0], "type": "table"},
            "form_data": {"dashboardId": dashboard_id},
            "queries": [{"columns": chart[1], "metrics": [METRIC], "filters": [time_filter]}],
        }
        [result] = superset.call_api("chart/data", request)["result"]
        return sum(int(row["total"]) for row in result["data"])

    previous_total = 0
    with run_ingest(node.uri, dataset), ThreadPoolExecutor(len(charts)) as browser:
        for _ in range(REFRESH_COUNT):
            totals = set(browser.map(fetch_total, charts))
            assert len(totals) == 1
            assert min(totals) > previous_total
            previous_total = min(totals)
            time.sleep(REFRESH_PAUSE_SECONDS)
