"""The edge values of each type, and the tables that hold them."""

from collections.abc import Iterator

from differential.session import Statement


def split_values(text: str) -> list[str]:
    return text.split("|")


EDGE_VALUES = {
    "bool": split_values("true|false"),
    "int2": split_values("2|0|1|-1|7|-7|32767|-32768"),
    "int4": split_values("2|0|1|-1|3|-2|7|-7|12|65|300|2026|2147483647|-2147483648"),
    "int8": split_values(
        "2|0|1|-1|7|-7|1772345730|9007199254740993|9223372036854775807|-9223372036854775808"
    ),
    "numeric": split_values(
        "2.5|0|1|-1|0.5|-0.5|1.5|-2.5|3|10|1.0049|0.000001|52.123456|99999999999999.999999"
    ),
    "float4": split_values("2.5|0|1|-1.5|0.1|16777216|3e38|1e-30|NaN|Infinity|-Infinity"),
    "float8": split_values(
        "2.5|0|-0|1|-1|0.5|-1.5|0.1|90|52.520008123|1772345730.25|1e15|1e308|1e-300|NaN|Infinity"
        "|-Infinity"
    ),
    "text": split_values(
        r"a||b|abc|ABC|Hello, wORLD|  a b  |a_c|a\_c|%|50%|a,b,,c|,|.|^a.*|(b)(c)|\d+|it's|12|1.6"
        "|Straße|éÉ|e\u0301|日本語|😀x|a\nb|day|month|week|second|epoch|Europe/Berlin|g|i"
    ),
    "bytea": split_values(r"\x616263|\x|\x00|\x61|\xdeadbeef|\x5c27|\xc3a9"),
    "date": split_values(
        "2026-03-08|2026-11-01|2024-02-29|2026-01-31|2021-01-03|2000-01-01|1969-12-31|0001-01-01"
        "|9999-12-31|0044-03-15 BC|infinity"
    ),
    "time": split_values("08:15:30.5|00:00:00|12:00:00|23:59:59.999999"),
    "timestamp": split_values(
        "2026-03-01 08:15:30.5|2026-03-08 02:30:00|2026-11-01 01:30:00|2024-02-29 00:00:00"
        "|2025-12-31 23:59:59.999999|1969-12-31 23:59:59.5|2000-01-01 00:00:00"
        "|0001-01-01 00:00:00|-infinity"
    ),
    "timestamptz": split_values(
        "2026-03-01 08:15:30.5+00|2026-03-08 07:00:00+00|2026-03-07 07:30:00+00"
        "|2026-11-01 05:30:00+00|2026-11-01 06:30:00+00|2025-12-31 23:59:59.999999+00"
        "|1969-12-31 23:59:59.5+00|2026-01-31 20:00:00+00|infinity"
    ),
    "interval": split_values(
        "1 day|0 seconds|15 minutes|-90 minutes|24 hours|36 hours|1 month|30 days|-13 months"
        "|1.5 seconds|1 year 2 months 3 days 04:05:06.789|1 month -1 day"
    ),
    "uuid": split_values(
        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-0000-000000000000"
        "|ffffffff-ffff-ffff-ffff-ffffffffffff"
    ),
    "int4[]": split_values("{1,2,3}|{}|{2}|{3,NULL,1}|{2,2,1}|{NULL}"),
    "text[]": split_values('{a}|{}|{a,b}|{b,0}|{a,NULL}|{"","a b",abc}'),
    "float8[]": split_values("{0.25,0.5}|{}|{0,1}"),
}
EDGE_VALUES["json"] = EDGE_VALUES["jsonb"] = split_values(
    '{"a": 1, "b": [1, "x", null]}|{"b":2,"a":{"b":1.50}}|{"a": null}|{}|[]|[1, 2, 3]|["a", "b"]'
    '|"a"|2.5|true|null|{"a":1,"a":2}|{"12": 12345678901234567890123, ".": "é"}'
)

TEMPORAL_SPELLINGS = split_values(
    "2026-07-01|2026-7-1|2026/07/01|20260701|260701|01-02-26|1/2/70|7.1.2026|13-01-2026|2026-02-30"
    "|0000-01-01|July 1, 2026|1 Jul 2026|01-Jul-26|2026-Jul-01|2026-07-01 +02|2026-07-01 -05"
    "|2026-07-01T23:30:00Z|2026-07-01 23:30|2026-07-01 23:30:00+02|2026-07-01 23:30:00-0330"
    "|2026-07-01 08:00:00 +5:45|2026-07-01 12:00:00 BST|2026-07-01 12:00 PST|2026-07-01 12:00 IST"
    "|2026-07-01 12:00 CET|2026-01-01 12:00 CEST|2026-07-01 12:00 AST|2026-07-01 12:00 UTC+2"
    "|2026-10-25 02:30 europe/berlin|2026-07-01 12:30 AM|2026-07-01 1:30:00 pm|20260701T081500"
    "|2026-07-01 24:00:00|2026-06-30 23:59:60|2026-07-01 25:00|2026-07-01 23:59:59.9999996"
    "|2026-07-01 00:00:00.0000005|Wed, 01 Jul 2026 08:00:00 GMT|1800-01-01 00:00|12026-07-01"
    "|0044-03-15 12:00:00+00 BC|epoch|1772345730|2026-07|| 2026-07-01 "
)
NUMBER_SPELLINGS = split_values(
    "1.6|1.0|1e3| 7 |+7|007|-0|1_000|1,000|0x1F|1f|.5|5.||-|32768|2147483648|9223372036854775808"
    "|1e400|1e-400|1e39|inf|nan|0.0000005|1234567890123.12345678900000000000000000000|true"
)

# Input that PostgreSQL may refuse, or read differently than DuckDB does.
SPELLINGS = {
    **dict.fromkeys(["int2", "int4", "int8", "numeric", "float4", "float8"], NUMBER_SPELLINGS),
    **dict.fromkeys(["date", "timestamp", "timestamptz"], TEMPORAL_SPELLINGS),
    "bool": split_values("t|F|yes|n|on|off|o|1|0|2|tru| true |"),
    "bytea": split_values(r"abc|\xDE AD|\xabc|\X41|a\\b|\101\000|\400|a\b|é|\x41\x42"),
    "time": split_values("8:15|081500|8:15 pm|12:00 am|25:00|08:15:00+02|2026-07-01 08:15:00"),
    "interval": split_values(
        "5|1.5 days|1.5 months|1.5 years|1.5 weeks|5m|1h30m|2d|1 mon|100ms|1:30|-1:30:15.5|1-2"
        "|3 4:05:06|-1 2:03:04|@ 1 day 2 hours ago|P1Y2M3DT4H5M6S|PT0.5S|1 day 1 day|1 quarter|"
    ),
    "uuid": split_values(
        "A0EEBC999C0B4EF8BB6D6BB9BD380A11|{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}|a0eebc99"
    ),
    "json": split_values("""{a: 1}|[1,]|NaN|{"a": 1} x|| [1] |'a'"""),
    "int4[]": split_values("{ 1 , 2 }|{1.6}|{1,,2}|{null}|{{1,2},{3,4}}|[0:1]={1,2}|{1"),
    "text[]": split_values(r'{"NULL",null}|{ a b , c }|{"a\"b","c\\d"}|{a\,b}|{N\ULL}|{a\ }'),
}

COLUMN_TYPES = {
    name: "numeric(20,6)" if name == "numeric" else name
    for name in EDGE_VALUES
    if name not in ("time", "interval", "jsonb") and not name.endswith("[]")
}


def quote_text(value: str | None) -> str:
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


def list_stored_values(type_name: str) -> list[str | None]:
    """Returns the values of table edge_TYPE by id. Lockstep stores no infinite date."""
    return [None, *(value for value in EDGE_VALUES[type_name] if "infinity" not in value)]


def quote_csv_field(value: str | None) -> str:
    return "" if value is None else '"' + value.replace('"', '""') + '"'


def generate_table_definitions() -> Iterator[Statement]:
    for name, column_type in COLUMN_TYPES.items():
        values = enumerate(list_stored_values(name))
        rows = "".join(f"{index},{quote_csv_field(value)}\n" for index, value in values)
        yield Statement(f"CREATE TABLE edge_{name} (id integer, v {column_type})")
        yield Statement(f"COPY edge_{name} FROM STDIN (FORMAT csv)", copy_data=rows)
