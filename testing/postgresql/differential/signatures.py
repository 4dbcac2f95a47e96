"""Reads the operators, casts and functions to test from PostgreSQL's own catalog."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from differential.session import Session, Statement
from differential.values import EDGE_VALUES

CATALOG_QUERY = """
    WITH signatures (kind, name, types) AS (
        SELECT prokind::text, proname::text, prorettype || CASE provariadic
            WHEN 0 THEN proargtypes::oid[]
            ELSE trim_array(proargtypes::oid[], 1) || provariadic || provariadic END
        FROM pg_proc
        WHERE provolatile <> 'v' AND pronamespace = 'pg_catalog'::regnamespace
          AND obj_description(oid, 'pg_proc') !~ ('^(implementation of|I/O|aggregate |hash$|'
            || 'less-equal|deprecated|window RANGE|larger of|smaller of|adjust |\\(internal|'
            || 'convert \\w+ to \\w+$)')
        UNION SELECT 'o', oprname, array_remove(ARRAY[oprresult, oprleft, oprright], 0::oid)
        FROM pg_operator
        UNION SELECT 'c', 'cast', ARRAY[casttarget, castsource] FROM pg_cast)
    SELECT kind, name, (
        SELECT string_agg(typname, ' ' ORDER BY position)
        FROM unnest(types) WITH ORDINALITY AS t (oid, position) JOIN pg_type USING (oid))
    FROM signatures ORDER BY 1, 2, 3"""

# These describe the server or the present time, so their results cannot be compared.
SERVER_FUNCTIONS = re.compile(
    r"_?pg_.*|has_.*|txid_.*|current_.*|inet_.*|.*_description|session_user|version|now|"
    r"(statement|transaction)_timestamp|getpgusername|format_type|row_security_active"
)
OBJECT_IDENTIFIER_TYPES = ("oid", "reg")
ELEMENT_TYPES = ("anyelement", "anynonarray", "anycompatible", "any")
ARRAY_TYPES = ("anyarray", "anycompatiblearray")
ORDERED_SET_AGGREGATES = ("mode", "percentile_cont", "percentile_disc")
RANK_FUNCTIONS = ("rank", "dense_rank", "percent_rank", "cume_dist")
MIXED_NUMBERS = ("int8 numeric", "numeric int4", "float4 numeric", "int4 float4")

# Syntax that has no entry in the catalog: the name, the template, and the result and operand types.
SYNTAX_SIGNATURES = [
    *(
        (name, name + "({}, {})", "anyelement anyelement anyelement")
        for name in ("coalesce", "nullif", "greatest", "least")
    ),
    *(
        (name, f"({{}} {name} {{}})", "bool text text")
        for name in ("LIKE", "NOT ILIKE", "SIMILAR TO")
    ),
    ("IS DISTINCT FROM", "({} IS DISTINCT FROM {})", "bool anyelement anyelement"),
    ("BETWEEN", "({} BETWEEN {} AND {})", "bool anyelement anyelement anyelement"),
    ("IN", "({} IN ({}, {}))", "bool anyelement anyelement anyelement"),
    ("ANY", "({} = ANY({}))", "bool anyelement anyarray"),
    ("ALL", "({} <> ALL({}))", "bool anyelement anyarray"),
    ("subscript", "({})[{}]", "anyelement anyarray int4"),
    ("slice", "({})[{}:{}]", "anyarray anyarray int4 int4"),
    ("cast", "CAST({} AS text)", "text anyelement"),
    ("cast", "CAST({} AS varchar(2))", "text anyelement"),
    ("cast", "CAST({} AS numeric(6,2))", "numeric float8"),
    ("cast", "CAST({} AS numeric(6,2))", "numeric numeric"),
    *(
        (operator, f"({{}} {operator} {{}})", f"unknown {operands}")
        for operator in ("+", "*", "/", "=", "<")
        for operands in MIXED_NUMBERS
    ),
    *(
        (name, name + "({}, {})", f"unknown {operands}")
        for name in ("coalesce", "nullif", "greatest")
        for operands in (*MIXED_NUMBERS, "date timestamptz", "timestamptz timestamp")
    ),
]


@dataclass(frozen=True)
class Signature:
    """`kind` is f (function), a (aggregate), w (window function), o (operator) or c (cast)."""

    kind: str
    name: str
    template: str
    result_type: str
    argument_types: tuple[str, ...]


def read_signatures(postgresql: Session) -> Iterator[Signature]:
    for row in postgresql.fetch_rows(Statement(CATALOG_QUERY)):
        kind, name, declared_types = ((field or b"").decode() for field in row)
        is_hypothetical = kind == "a" and name in RANK_FUNCTIONS
        is_identifier = declared_types.startswith(OBJECT_IDENTIFIER_TYPES)
        if not (SERVER_FUNCTIONS.fullmatch(name) or is_hypothetical or is_identifier):
            for result_type, *arguments in instantiate_types(declared_types):
                template = create_template(kind, name, result_type, len(arguments))
                yield Signature(kind, name, template, result_type, tuple(arguments))
    for name, template, declared_types in SYNTAX_SIGNATURES:
        for result_type, *arguments in instantiate_types(declared_types):
            yield Signature("o", name, template, result_type, tuple(arguments))


def instantiate_types(declared_types: str) -> list[tuple[str, ...]]:
    """Replaces polymorphic types in every way for which all arguments have edge values."""
    names = [re.sub(r"^_(.*)", r"\1[]", name) for name in declared_types.split()]
    instances = set()
    for element in EDGE_VALUES:
        bindings = dict.fromkeys(ELEMENT_TYPES, element) | dict.fromkeys(
            ARRAY_TYPES, f"{element}[]"
        )
        instances.add(tuple(bindings.get(name, name) for name in names))
    return sorted(types for types in instances if set(types[1:]) <= EDGE_VALUES.keys())


def create_template(kind: str, name: str, result_type: str, argument_count: int) -> str:
    if kind == "c":
        return f"CAST({{}} AS {result_type})"
    if kind == "o":
        return f"({{}} {name} {{}})" if argument_count == 2 else f"({name} {{}})"
    if name in ORDERED_SET_AGGREGATES:
        return f"{name}({'{}' * (argument_count - 1)}) WITHIN GROUP (ORDER BY {{}})"
    if name == "position":
        return "position({} IN {})"
    if name == "extract":
        return "extract({} FROM {})"
    arguments = ", ".join(["{}"] * argument_count)
    if kind == "a":
        return f"{name}({arguments or '*'}{' ORDER BY id' if name.endswith('_agg') else ''})"
    return f"{name}({arguments})" + (" OVER (ORDER BY id)" if kind == "w" else "")
