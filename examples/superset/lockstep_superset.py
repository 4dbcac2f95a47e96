"""Makes the charts of one Superset dashboard refresh read one Lockstep version.

Put this file next to superset_config.py, and add to that file:

    from lockstep_superset import FLASK_APP_MUTATOR, MUTATE_AFTER_SPLIT, SQL_QUERY_MUTATOR

Superset's requests do not identify a refresh. So the chart requests of one browser session for one
dashboard share a timestamp, until none starts or ends for MAX_PAUSE_SECONDS. The timestamps are in
Superset's metadata database (PostgreSQL or SQLite), which all its workers share.
"""

import hashlib
import time
from datetime import UTC, datetime
from typing import Any

from flask import Flask, current_app, g, request, session
from sqlalchemy import create_engine, text

# Must be below the dashboards' refresh interval, or they never advance to a newer version.
MAX_PAUSE_SECONDS = 3

CREATE_TABLE = text("""
    CREATE TABLE IF NOT EXISTS lockstep_refreshes (
      id TEXT PRIMARY KEY, start_time DOUBLE PRECISION, expiry_time DOUBLE PRECISION)""")
JOIN_REFRESH = text("""
    INSERT INTO lockstep_refreshes AS old VALUES (:id, :now, :now + :pause)
    ON CONFLICT (id) DO UPDATE SET expiry_time = excluded.expiry_time,
      start_time = CASE WHEN old.expiry_time < :now THEN :now ELSE old.start_time END
    RETURNING start_time""")
EXTEND_REFRESH = text("UPDATE lockstep_refreshes SET expiry_time = :now + :pause WHERE id = :id")
DELETE_OLD_REFRESHES = text("DELETE FROM lockstep_refreshes WHERE expiry_time < :now - 3600")


def create_parameters() -> dict[str, object]:
    return {"id": g.lockstep_refresh_id, "now": time.time(), "pause": MAX_PAUSE_SECONDS}


def join_refresh() -> float:
    """Returns the start time of the refresh to which the current chart request belongs."""
    form_data = (request.get_json(silent=True) or {}).get("form_data") or {}
    identity = (g.user.get_id(), session.get("csrf_token"), form_data.get("dashboardId"))
    g.lockstep_refresh_id = hashlib.sha256(repr(identity).encode()).hexdigest()
    with current_app.extensions["lockstep"].begin() as connection:
        return float(connection.execute(JOIN_REFRESH, create_parameters()).scalar_one())


def extend_refresh(_: BaseException | None) -> None:
    """A browser queues requests behind slow ones, so a pause counts from the last response."""
    if "lockstep_refresh_id" in g:
        with current_app.extensions["lockstep"].begin() as connection:
            connection.execute(EXTEND_REFRESH, create_parameters())
            connection.execute(DELETE_OLD_REFRESHES, create_parameters())


def add_selector(sql: str, database: Any, **_: object) -> str:
    is_chart_request = request and request.path.endswith("/chart/data")
    if not is_chart_request or database.url_object.database != "lockstep":
        return sql
    timestamp = datetime.fromtimestamp(join_refresh(), UTC)
    return f"/* lockstep timestamp='{timestamp.isoformat()}' */ {sql}"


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
