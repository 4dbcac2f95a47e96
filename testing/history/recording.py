"""The state that the clients of one history share."""

import random
import threading
import time
from collections import Counter, deque
from dataclasses import dataclass, field

import psycopg
from history_events import Failure, HistoryWriter
from http_api import HttpApi
from psycopg.types.string import TextLoader

# Event time runs faster than the clock, so that a few minutes fill days of history.
EVENT_TIME_SPEED = 900
RETRYABLE_SQL_STATES = (None, "08007", "53000", "58000", "57P01", "57P03", "08006")


@dataclass
class Recording:
    history: HistoryWriter
    api: HttpApi
    postgres_ports: list[int]
    retention_s: float
    max_row_count: int
    tenant_tokens: dict[int, str] = field(default_factory=dict)
    stop_event: threading.Event = field(default_factory=threading.Event)
    keys: list[str] = field(default_factory=list)
    retryable_error_counts: Counter[str] = field(default_factory=Counter)
    # Each version, with a time at which it was the latest.
    recent_versions: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=2000))
    _start_time: float = field(default_factory=time.monotonic)
    _first_event_time_s: float = field(default_factory=lambda: time.time() - 400 * 86400)

    def get_event_time_us(self) -> int:
        elapsed_s = time.monotonic() - self._start_time
        return int(self._first_event_time_s + elapsed_s * EVENT_TIME_SPEED) * 10**6

    def choose_version(self, choices: random.Random, max_age_s: float) -> tuple[int, float]:
        """Returns a recent version, and the time until which it must be retained."""
        min_time = time.monotonic() - max_age_s
        entries = list(self.recent_versions)
        version, use_time = choices.choice([e for e in entries if e[1] > min_time] or entries[-1:])
        return version, use_time + self.retention_s

    def record_failure(self, check: str, message: str) -> None:
        self.history.write_event(Failure(check, message[:2000]))

    def connect_postgres(self, token: str, *settings: str) -> psycopg.Connection:
        connection = psycopg.connect(
            host="127.0.0.1",
            port=random.choice(self.postgres_ports),
            user="lockstep",
            password=token,
            connect_timeout=10,
            options=" ".join(f"-c {setting}" for setting in settings),
            autocommit=True,
            cursor_factory=psycopg.RawCursor,
            prepare_threshold=1,
        )
        connection.adapters.register_loader("json", TextLoader)
        return connection
