"""The events of a history, and their file. Times are seconds on one monotonic clock."""

import json
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, get_args

from telemetry_rows import RowSpec


@dataclass(frozen=True)
class Operation:
    """An operation of the HTTP API. ``sql`` names its tables and views as ``{name}``."""

    op: str
    table: str
    where: str | None = None
    rows: RowSpec | None = None
    input_format: str | None = None
    sql: str | None = None
    version: int | None = None


@dataclass(frozen=True)
class Commit:
    """A request and its final state: ``committed``, ``refused`` or ``absent``."""

    key: str
    operations: list[Operation]
    base_version: int | None
    start_time: float
    end_time: float
    state: str
    version: int | None = None


@dataclass(frozen=True)
class Lookup:
    """A later look at the outcome of a key. ``method`` is ``get``, ``replay`` or ``reuse``."""

    key: str
    method: str
    state: str
    version: int | None


@dataclass(frozen=True)
class Expiry:
    """An ``expire rows`` entry of the commit log."""

    version: int
    tables: list[str]


@dataclass(frozen=True)
class Result:
    sql: str
    column_names: list[str]
    row_count: int
    digest: str
    first_rows: list[str]
    executor: str | None = None


@dataclass(frozen=True)
class Page:
    """Statements that read one version. ``results`` have them with literals for parameters."""

    interface: str
    dataset: str
    tenant_id: int | None
    time_zone: str
    selector: dict[str, Any]
    expected_version: int | None
    start_time: float
    end_time: float
    version: int
    results: list[Result] = field(default_factory=list)
    staleness_ms: int = 0


@dataclass(frozen=True)
class Failure:
    """A violation that needs no model, such as an undocumented error."""

    check: str
    message: str


@dataclass(frozen=True)
class Fault:
    kind: str
    process: str
    start_time: float
    end_time: float


@dataclass(frozen=True)
class Mechanisms:
    """How often each mechanism ran, by the name of the nodes' counter."""

    counts: dict[str, int]


Event = Commit | Lookup | Expiry | Page | Failure | Fault | Mechanisms
_EVENT_TYPES = {type_.__name__: type_ for type_ in get_args(Event)}


class HistoryWriter:
    def __init__(self, path: Path) -> None:
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        line = json.dumps({"type": type(event).__name__, **asdict(event)})
        with self._lock:
            self._file.write(line + "\n")
        if isinstance(event, Failure | Fault | Mechanisms):
            print(event, flush=True)


def read_history(path: Path) -> list[Event]:
    with path.open() as lines:
        return [_parse_event(json.loads(line)) for line in lines]


def _parse_event(fields: dict[str, Any]) -> Event:
    if "operations" in fields:
        fields["operations"] = [
            Operation(**{**item, "rows": item["rows"] and RowSpec(**item["rows"])})
            for item in fields["operations"]
        ]
    if "results" in fields:
        fields["results"] = [Result(**item) for item in fields["results"]]
    event: Event = _EVENT_TYPES[fields.pop("type")](**fields)
    return event
