"""Generates seeded cases from signatures and edge values."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random

from differential.cases import TIME_ZONES, Case
from differential.session import Parameter, Session, Statement, get_type_oid
from differential.signatures import Signature, read_signatures
from differential.values import (
    COLUMN_TYPES,
    EDGE_VALUES,
    SPELLINGS,
    list_stored_values,
    quote_csv_field,
    quote_text,
    split_values,
)

SOURCES = {"f": "functions", "a": "aggregates", "w": "aggregates", "o": "operators", "c": "casts"}
NULL_PROBABILITY = 0.06
UNTYPED_PROBABILITY = 0.1
UNSCALED_PROBABILITIES = {"numeric": 0.4, "float8": 0.1}
MIN_CASES_PER_NAME = 12
NESTED_CASE_COUNT = 1500

# The size of these functions' results grows with an argument.
EXPANDING_FUNCTIONS = ("repeat", "lpad", "rpad", "generate_series", "factorial", "array_fill")
SMALL_VALUES = {
    **{name: split_values("2|0|1|-1|7|-7") for name in ("int4", "int8")},
    **{
        name: split_values("2026-03-07 02:30:00|2026-03-09 00:00:00|2026-01-31 00:00:00")
        for name in ("timestamp", "timestamptz")
    },
    "numeric": split_values("2.5|0|1|-0.5"),
    "interval": split_values("1 day|0 seconds|-36 hours|24 hours|1 month"),
}
DATE_FIELDS = split_values(
    "hour|microseconds|milliseconds|second|minute|day|week|month|quarter|year|decade|century"
    "|millennium|dow|isodow|doy|isoyear|epoch|julian|timezone|timezone_hour|timezone_minute"
)
ZONES = split_values("Europe/Berlin|UTC|America/New_York|BST|CET|IST|EDT|UTC+2|+05:30|Etc/GMT-3")

# The values of text arguments that are keywords or formats, by function and argument index.
KEYWORD_ARGUMENTS = {
    **{(name, 0): DATE_FIELDS for name in ("extract", "date_part", "date_trunc")},
    **{(name, 1): split_values("hex|base64|escape") for name in ("encode", "decode")},
    **{(name, 1): ["UTF8"] for name in ("convert_from", "convert_to")},
    ("timezone", 0): ZONES,
    ("date_trunc", 2): ZONES,
    ("format", 0): split_values("%s|%L|%I|%5s%%|%-5s.|%1$s %1$s|{}"),
    ("to_char", 1): split_values(
        "YYYY-MM-DD HH24:MI:SS|Dy, DD Mon YY|FMMonth FMDDth|Day|HH12:MI am|IYYY-IW-ID|Q DDD D W WW"
        '|SS.MS US|TZ OF|"T"HH|999|990.99|FM999,990.00|FM9.99|0000|S999D9|999PR|9.9EEEE'
    ),
}


@dataclass
class Query:
    """The inputs that the operands of one expression have added."""

    parameters: list[Parameter] = field(default_factory=list)
    relations: list[str] = field(default_factory=list)

    def create_statement(self, expression: str) -> Statement:
        from_clause = f" FROM {', '.join(self.relations)}" if self.relations else ""
        return Statement(f"SELECT {expression}{from_clause}", tuple(self.parameters))


class Generator:
    def __init__(self, postgresql: Session, seed: int) -> None:
        self._postgresql = postgresql
        self._random = Random(seed)
        self._signatures_by_name: dict[str, list[Signature]] = defaultdict(list)
        for signature in read_signatures(postgresql):
            self._signatures_by_name[signature.name].append(signature)

    def generate_calls(self) -> Iterator[Case]:
        """Calls every signature at least twice."""
        for name, signatures in self._signatures_by_name.items():
            count = MIN_CASES_PER_NAME * (8 if name in dict(KEYWORD_ARGUMENTS.keys()) else 1)
            for signature in signatures * max(2, count // len(signatures)):
                query = Query()
                render = self._render_aggregate if signature.kind in "aw" else self._render_call
                statement = query.create_statement(render(signature, query))
                yield self._create_case(SOURCES[signature.kind], name, statement)

    def generate_nested_calls(self, absent_names: set[str]) -> Iterator[Case]:
        """Passes one call's result to another, which shows whether its type is right."""
        names = sorted(self._signatures_by_name.keys() - absent_names - {*EXPANDING_FUNCTIONS})
        consumers: dict[str, list[Signature]] = defaultdict(list)
        for name in ("+", "-", "*", "/", "||", "=", "<", "cast", "round", "coalesce"):
            for signature in self._signatures_by_name[name]:
                consumers[signature.argument_types[0]].append(signature)
        for name in self._random.choices(names, k=NESTED_CASE_COUNT):
            inner = self._random.choice(self._signatures_by_name[name])
            if inner.kind not in "aw" and inner.result_type in consumers:
                query = Query()
                outer = self._random.choice(consumers[inner.result_type])
                expression = self._render_call(outer, query, self._render_call(inner, query))
                yield self._create_case("nested", name, query.create_statement(expression))

    def generate_inputs(self) -> Iterator[Case]:
        """Sends every spelling of every type as a literal, a parameter and a COPY field."""
        for name, values in EDGE_VALUES.items():
            for value in values + SPELLINGS.get(name, []):
                literal = quote_text(value)
                typed_parameters = (Parameter(value, get_type_oid(name)),)
                for statement in (
                    Statement(f"SELECT {literal}::{name}"),
                    Statement(f"SELECT v::{name} FROM (VALUES ({literal}::text)) AS t (v)"),
                    Statement(f"SELECT $1::{name}", (Parameter(value),)),
                    Statement("SELECT $1 AS v", typed_parameters, has_binary_result=True),
                ):
                    yield self._create_case("inputs", name, statement)
                if name in COLUMN_TYPES:
                    yield self._create_store_case(name, value)

    def _create_store_case(self, type_name: str, value: str) -> Case:
        writes = [
            Statement(f"INSERT INTO scratch VALUES ({quote_text(value)})"),
            Statement("INSERT INTO scratch VALUES ($1)", (Parameter(value),)),
            Statement(
                "COPY scratch FROM STDIN (FORMAT csv)", copy_data=quote_csv_field(value) + "\n"
            ),
        ]
        return self._create_case(
            "stores",
            type_name,
            Statement(f"CREATE TABLE scratch (v {COLUMN_TYPES[type_name]})"),
            *self._random.choices(writes, weights=[1, 1, 2]),
            Statement("SELECT v FROM scratch"),
        )

    def _create_case(self, source: str, subject: str, *statements: Statement) -> Case:
        return Case(source, subject, statements, self._random.choice(TIME_ZONES))

    def _render_call(self, signature: Signature, query: Query, *first_operands: str) -> str:
        operands = list(first_operands)
        for type_name in signature.argument_types[len(operands) :]:
            keywords = KEYWORD_ARGUMENTS.get((signature.name, len(operands)))
            if keywords and type_name == "text":
                operands.append(quote_text(self._random.choice(keywords)))
                continue
            values = EDGE_VALUES[type_name]
            if signature.name in EXPANDING_FUNCTIONS:
                values = SMALL_VALUES.get(type_name, values)
            value = self._choose_value(values)
            if operands and self._random.random() < UNTYPED_PROBABILITY:
                query.parameters.append(Parameter(value))
                operands.append(f"${len(query.parameters)}")
            else:
                operands.append(self._render_operand(type_name, value, query))
        return signature.template.format(*operands)

    def _render_aggregate(self, signature: Signature, query: Query) -> str:
        types = signature.argument_types
        operands = [f"v{index}" for index in range(len(types))]
        rows = [
            ", ".join([str(row_id), *map(self._render_random_literal, types)])
            for row_id in range(self._random.randint(1, 4))
        ]
        if signature.name == "sum":
            # PostgreSQL reports an overflow only if it precedes the NaN. A sum has no row order.
            rows.sort(key=lambda row: "'NaN'" not in row)
        columns = ", ".join(["id", *operands])
        query.relations.append(f"(VALUES ({'), ('.join(rows)})) AS t ({columns})")
        if signature.name.startswith("percentile") or signature.name == "ntile":
            operands[0] = self._render_random_literal(types[0])
        elif signature.name == "string_agg":
            operands[1] = self._render_random_literal(types[1])
        return signature.template.format(*operands)

    def _choose_value(self, values: list[str]) -> str | None:
        return None if self._random.random() < NULL_PROBABILITY else self._random.choice(values)

    def _render_random_literal(self, type_name: str) -> str:
        literal = f"{quote_text(self._choose_value(EDGE_VALUES[type_name]))}::{type_name}"
        is_unscaled = type_name == "numeric" and self._draw_unscaled(type_name)
        return f"((SELECT {literal}) / 1)" if is_unscaled else literal

    def _draw_unscaled(self, type_name: str) -> bool:
        """Decides whether an operand becomes a numeric without a fixed scale."""
        return self._random.random() < UNSCALED_PROBABILITIES.get(type_name, 0)

    def _render_operand(self, type_name: str, value: str | None, query: Query) -> str:
        if self._draw_unscaled(type_name):
            number = quote_text(self._choose_value(SMALL_VALUES["numeric"] + ["1.0049", "52.1"]))
            return f"((SELECT {number}::numeric) / {self._random.choice(['1', '3', '0.7'])})"
        form = self._random.choice(["plain", "plain", "cast", "column", "column", "text", "binary"])
        if form == "column" and type_name in COLUMN_TYPES:
            stored_values = list_stored_values(type_name)
            if value in stored_values:
                alias = f"t{len(query.relations)}"
                condition = f"id = {stored_values.index(value)} /* {value!r} */"
                query.relations.append(
                    f"(SELECT v FROM edge_{type_name} WHERE {condition}) {alias}"
                )
                return f"{alias}.v"
        if form in ("text", "binary"):
            parameter = Parameter(value, get_type_oid(type_name))
            if form == "binary":
                echo = Statement("SELECT $1", (parameter,), has_binary_result=True)
                parameter = Parameter(self._postgresql.fetch_rows(echo)[0][0], parameter.type_oid)
            query.parameters.append(parameter)
            return f"${len(query.parameters)}"
        if form == "plain" and value is not None:
            if type_name == "text":
                return quote_text(value)
            if type_name in ("int4", "numeric") and re.fullmatch(r"-?[\d.]+", value):
                return f"({value})" if value.startswith("-") else value
        return f"{quote_text(value)}::{type_name}"
