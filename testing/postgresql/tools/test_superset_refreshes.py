"""The timestamps that examples/superset chooses, in a Flask application with a manual clock."""

import runpy
import time
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import flask
import pytest

from tools.support import ROOT_DIRECTORY

DATABASE = SimpleNamespace(url_object=SimpleNamespace(database="lockstep"))


class Dashboard:
    def __init__(self, database_path: Path) -> None:
        self.clock_seconds = 0.0
        self._hook = runpy.run_path(str(ROOT_DIRECTORY / "examples/superset/lockstep_superset.py"))
        self._application = flask.Flask("superset")
        self.config = self._application.config
        self._application.config["SQLALCHEMY_DATABASE_URI"] = f"sqlite:///{database_path}"
        self._hook["FLASK_APP_MUTATOR"](self._application)

    def load_chart(self, chart_id: int, *query_seconds: float) -> list[float]:
        """Returns the timestamp of each query, and advances the clock by its duration."""
        body = {"form_data": {"dashboardId": 1, "slice_id": chart_id}}
        timestamps = []
        with self._application.test_request_context("/api/v1/chart/data", json=body):
            flask.g.user = SimpleNamespace(get_id=lambda: "1")
            for duration in query_seconds:
                sql = self._hook["SQL_QUERY_MUTATOR"]("SELECT 1", database=DATABASE)
                timestamps.append(datetime.fromisoformat(sql.split("'")[1]).timestamp())
                self.clock_seconds += duration
        return timestamps


@pytest.fixture
def dashboard(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Dashboard:
    instance = Dashboard(tmp_path / "superset.db")
    monkeypatch.setattr(time, "time", lambda: instance.clock_seconds)
    return instance


def test_slow_queries_and_queued_charts_share_timestamp(dashboard: Dashboard) -> None:
    assert dashboard.load_chart(1, 20, 20) + dashboard.load_chart(2, 1) == [0, 0, 0]


def test_repeated_chart_starts_refresh(dashboard: Dashboard) -> None:
    for start in (0, 10, 20):
        assert dashboard.load_chart(1, 9) + dashboard.load_chart(2, 1) == [start, start]


def test_pause_ends_refresh(dashboard: Dashboard) -> None:
    dashboard.load_chart(1, 1)
    dashboard.clock_seconds = 5
    assert dashboard.load_chart(2, 1) == [5]


def test_maximum_age_ends_refresh(dashboard: Dashboard) -> None:
    assert [dashboard.load_chart(chart_id, 400) for chart_id in range(3)] == [[0], [0], [800]]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("FEATURE_FLAGS", {"GLOBAL_ASYNC_QUERIES": True}),
        ("DATA_CACHE_CONFIG", {"CACHE_TYPE": "RedisCache"}),
    ],
)
def test_refuses_setting_that_mixes_versions(
    dashboard: Dashboard, name: str, value: dict[str, object]
) -> None:
    dashboard.config[name] = value
    with pytest.raises(RuntimeError, match="cannot share a Lockstep version"):
        dashboard.load_chart(1, 1)
