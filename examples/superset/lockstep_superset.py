"""Makes the charts of one Superset dashboard refresh read one Lockstep version.

Put this file next to superset_config.py, and add to that file:

    from lockstep_superset import FLASK_APP_MUTATOR, MUTATE_AFTER_SPLIT, SQL_QUERY_MUTATOR

Superset's requests do not identify a refresh. So the chart requests of one browser session for one
dashboard share a timestamp, until one of them is repeated, none starts or ends for
MAX_PAUSE_SECONDS, or the timestamp is MAX_AGE_SECONDS old. The timestamps are in Superset's
metadata database (PostgreSQL or SQLite), which all its workers share.
"""

import hashlib
import json
import time
from datetime import UTC, datetime
from typing import Any

from flask import Flask, current_app, g, request, session
from sqlalchemy import create_engine, text

MAX_PAUSE_SECONDS = 3
# Must exceed the time that a dashboard takes to load.
MAX_AGE_SECONDS = 600

CREATE_TABLE = text("""
    CREATE TABLE IF NOT EXISTS lockstep_dashboard_refreshes (
      id TEXT PRIMARY KEY, start_time DOUBLE PRECISION, expiry_time DOUBLE PRECISION,
      chart_hashes TEXT)""")
HAS_ENDED = """old.expiry_time < :now OR old.start_time < :now - :max_age
    OR old.chart_hashes LIKE '%' || excluded.chart_hashes || '%'"""
JOIN_REFRESH = text(f"""
    INSERT INTO lockstep_dashboard_refreshes AS old VALUES (:id, :now, :now + :pause, :chart_hash)
    ON CONFLICT (id) DO UPDATE SET expiry_time = excluded.expiry_time,
      start_time = CASE WHEN {HAS_ENDED} THEN :now ELSE old.start_time END,
      chart_hashes = CASE WHEN {HAS_ENDED} THEN '' ELSE old.chart_hashes END
        || excluded.chart_hashes
    RETURNING start_time""")
EXTEND_REFRESH = text("""
    UPDATE lockstep_dashboard_refreshes SET expiry_time = :now + :pause WHERE id = :id""")
DELETE_OLD_REFRESHES = text("""
    DELETE FROM lockstep_dashboard_refreshes WHERE expiry_time < :now - 3600""")


def create_parameters() -> dict[str, object]:
    return {"id": g.lockstep_refresh_id, "now": time.time(), "pause": MAX_PAUSE_SECONDS}


def compute_hash(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()


def join_refresh() -> float:
    """Returns the start time of the refresh to which the current chart request belongs."""
    body = request.get_json(silent=True) or {}
    form_data = body.get("form_data") or {}
    g.lockstep_refresh_id = compute_hash(
        [g.user.get_id(), session.get("csrf_token"), form_data.get("dashboardId")]
    )
    # The other fields, such as force, can differ between two loads of a chart.
    chart = [form_data.get("slice_id"), body.get("datasource"), body.get("queries")]
    parameters = create_parameters() | {
        "chart_hash": compute_hash(chart),
        "max_age": MAX_AGE_SECONDS,
    }
    with current_app.extensions["lockstep"].begin() as connection:
        return float(connection.execute(JOIN_REFRESH, parameters).scalar_one())


def extend_refresh(_: BaseException | None) -> None:
    """A browser queues requests behind slow ones, so a pause counts from the last response."""
    if "lockstep_refresh_id" in g:
        with current_app.extensions["lockstep"].begin() as connection:
            connection.execute(EXTEND_REFRESH, create_parameters())
            connection.execute(DELETE_OLD_REFRESHES, create_parameters())


def check_configuration() -> None:
    """Refuses the settings under which a chart would not show the version of its refresh."""
    if current_app.config.get("FEATURE_FLAGS", {}).get("GLOBAL_ASYNC_QUERIES"):
        raise RuntimeError("charts cannot share a Lockstep version with GLOBAL_ASYNC_QUERIES=True")
    cache_type = current_app.config.get("DATA_CACHE_CONFIG", {}).get("CACHE_TYPE", "NullCache")
    if cache_type not in ("NullCache", "null"):
        raise RuntimeError(
            "charts cannot share a Lockstep version with a cache: "
            f"DATA_CACHE_CONFIG has CACHE_TYPE={cache_type}"
        )


def add_selector(sql: str, database: Any, **_: object) -> str:
    # The server takes a missing database name for lockstep too.
    url = database.url_object
    if (url.database or url.username) != "lockstep":
        return sql
    check_configuration()
    if not (request and request.path.endswith("/chart/data")):
        return sql
    if "lockstep_timestamp" not in g:
        g.lockstep_timestamp = datetime.fromtimestamp(join_refresh(), UTC).isoformat()
    return f"/* lockstep timestamp='{g.lockstep_timestamp}' */ {sql}"


def configure_app(app: Flask) -> None:
    engine = create_engine(app.config["SQLALCHEMY_DATABASE_URI"])
    with engine.begin() as connection:
        connection.execute(CREATE_TABLE)
    # Forked workers must not inherit a connection.
    engine.dispose()
    app.extensions["lockstep"] = engine
    app.teardown_request(extend_refresh)


FLASK_APP_MUTATOR = configure_app
SQL_QUERY_MUTATOR = add_selector
MUTATE_AFTER_SPLIT = True
