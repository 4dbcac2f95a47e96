"""Runs statements through libpq, so that no driver converts a parameter or a result."""

import select
from dataclasses import dataclass

import psycopg
from psycopg import pq

SCHEMA = "differential"
type Row = tuple[bytes | None, ...]


@dataclass(frozen=True)
class Parameter:
    """A `bytes` value is sent in the binary format. Type OID 0 lets the server infer the type."""

    value: str | bytes | None
    type_oid: int = 0

    def __repr__(self) -> str:
        return f"{self.value!r}:{get_type_name(self.type_oid)}"


@dataclass(frozen=True)
class Statement:
    """`standard_sql` is what PostgreSQL runs, if `sql` has syntax that only Lockstep has."""

    sql: str
    parameters: tuple[Parameter, ...] = ()
    copy_data: str = ""
    has_binary_result: bool = False
    standard_sql: str = ""

    def __str__(self) -> str:
        details = [self.parameters, self.copy_data, self.has_binary_result and "binary result"]
        return " ".join([self.sql, *(f"/* {detail!r} */" for detail in details if detail)])


@dataclass(frozen=True)
class Result:
    column_names: tuple[str, ...] = ()
    type_oids: tuple[int, ...] = ()
    rows: tuple[Row, ...] = ()
    row_count: int | None = None
    type_modifiers: tuple[int, ...] = ()


@dataclass(frozen=True)
class Failure:
    sql_state: str
    message: str


def get_type_name(oid: int) -> str:
    info = psycopg.postgres.types.get(oid) if oid else None
    return "unknown" if info is None else info.name + ("[]" if oid == info.array_oid else "")


def get_type_oid(name: str) -> int:
    info = psycopg.postgres.types[name.removesuffix("[]")]
    return info.array_oid if name.endswith("[]") else info.oid


class Session:
    def __init__(self, connection_string: str, time_zone: str = "UTC") -> None:
        self._connection = psycopg.connect(
            connection_string,
            client_encoding="UTF8",
            options=f"-c TimeZone={time_zone} -c search_path={SCHEMA} -c statement_timeout=30s",
        )
        self._connection.pgconn.nonblocking = 0

    def close(self) -> None:
        self._connection.close()

    def fetch_rows(self, statement: Statement) -> tuple[Row, ...]:
        """Runs a statement that must succeed."""
        result = self.run_statement(statement)
        if isinstance(result, Failure):
            raise RuntimeError(f"{statement}: {result}")
        return result.rows

    def run_statement(self, statement: Statement) -> Result | Failure:
        connection = self._connection.pgconn
        if statement.parameters or statement.has_binary_result:
            values = [parameter.value for parameter in statement.parameters]
            result = connection.exec_params(
                statement.sql.encode(),
                [value.encode() if isinstance(value, str) else value for value in values],
                [parameter.type_oid for parameter in statement.parameters],
                [int(isinstance(value, bytes)) for value in values],
                int(statement.has_binary_result),
            )
        else:
            result = connection.exec_(statement.sql.encode())
        if result.status == pq.ExecStatus.COPY_IN:
            connection.put_copy_data(statement.copy_data.encode())
            connection.put_copy_end()
            # get_result holds the GIL, which the session with a conflicting row lock needs.
            while connection.is_busy():
                select.select([connection.socket], [], [])
                connection.consume_input()
            while (next_result := connection.get_result()) is not None:
                result = next_result
        if result.status == pq.ExecStatus.FATAL_ERROR:
            state = result.error_field(pq.DiagnosticField.SQLSTATE) or b"08006"
            message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b"connection lost"
            return Failure(state.decode(), message.decode(errors="replace").partition("\n")[0])
        columns = range(result.nfields)
        return Result(
            tuple((result.fname(column) or b"").decode() for column in columns),
            tuple(result.ftype(column) for column in columns),
            tuple(
                tuple(result.get_value(row, column) for column in columns)
                for row in range(result.ntuples)
            ),
            result.command_tuples,
            tuple(result.fmod(column) for column in columns),
        )
