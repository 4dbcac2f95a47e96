"""Times the upload of equal values as flat and as nested files, and checks their sums."""

import argparse
import json
import tempfile
import time
import uuid
from http import HTTPStatus
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import ARROW, JSON, ROOT, Cluster, start_cluster

CONTENT_TYPES = {
    "parquet": "application/vnd.apache.parquet",
    "arrow": ARROW,
    "ndjson": "application/x-ndjson",
}
FLAT_COLUMNS = "id BIGINT, gps_lat DOUBLE, gps_lon DOUBLE, gps_fix BIGINT"

# For each form: whether the file is nested, the table's columns, and the expression of gps.fix.
FORMS = {
    "flat": (False, FLAT_COLUMNS, "gps_fix"),
    "struct to columns": (True, FLAT_COLUMNS, "gps_fix"),
    "struct to JSON": (True, "id BIGINT, gps JSON", "(gps->>'fix')::BIGINT"),
}


def create_rows(row_count: int) -> pa.Table:
    ids = range(row_count)
    gps = [{"lat": 48 + i * 7919 % 10**6 / 1e6, "lon": 11 + i / 1e7, "fix": i % 4} for i in ids]
    return pa.table({"id": ids, "gps": gps})


def write_file(rows: pa.Table, path: Path) -> None:
    if path.suffix == ".parquet":
        pq.write_table(rows, path)
    elif path.suffix == ".arrow":
        with pa.ipc.new_file(path, rows.schema) as writer:
            writer.write_table(rows, max_chunksize=65_536)
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows.to_pylist()))


def append_file(cluster: Cluster, path: Path) -> None:
    boundary = uuid.uuid4().hex
    request = json.dumps({"operations": [{"op": "append", "table": "bench.t", "part": "rows"}]})
    part = f"--{boundary}\r\nContent-Disposition: form-data; name="
    head = f'{part}"commit"\r\nContent-Type: {JSON}\r\n\r\n{request}\r\n'
    head += f'{part}"rows"\r\nContent-Type: {CONTENT_TYPES[path.suffix[1:]]}\r\n\r\n'
    headers = {
        "Authorization": f"Bearer {cluster.token}",
        "Content-Type": f"multipart/form-data; boundary={boundary}",
        "Idempotency-Key": boundary,
    }
    body = head.encode() + path.read_bytes() + f"\r\n--{boundary}--\r\n".encode()
    cluster.connection.request("POST", "/v1/commits", body, headers)
    response = cluster.connection.getresponse()
    content = response.read()
    if response.status != HTTPStatus.OK:
        raise RuntimeError(f"the upload returned status={response.status}: {content!r}")


def measure_rate(cluster: Cluster, path: Path, form: str, row_count: int) -> float:
    _, columns, fix = FORMS[form]
    cluster.run_command("sql", f"CREATE OR REPLACE TABLE bench.t ({columns})")
    start = time.perf_counter()
    append_file(cluster, path)
    elapsed_s = time.perf_counter() - start
    sql = f"SELECT count(*), sum(id * {fix})::BIGINT FROM bench.t"
    rows = json.loads(cluster.send_request("/v1/query", {"sql": sql}))["results"][0]["rows"]
    expected = [[row_count, sum(i * (i % 4) for i in range(row_count))]]
    if rows != expected:
        raise RuntimeError(f"{path.name} as {form} gave {rows}, expected {expected}")
    return row_count / elapsed_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    row_count = parser.parse_args().rows
    rows = create_rows(row_count)
    flat_rows = rows.flatten().rename_columns(["id", "gps_lat", "gps_lon", "gps_fix"])
    with tempfile.TemporaryDirectory() as directory:
        paths = {
            (suffix, is_nested): Path(directory, f"{int(is_nested)}.{suffix}")
            for suffix in CONTENT_TYPES
            for is_nested in (False, True)
        }
        for (_, is_nested), path in paths.items():
            write_file(rows if is_nested else flat_rows, path)
        with start_cluster(ROOT / "bin" / "lockstep", []) as cluster:
            cluster.run_command("sql", "CREATE SCHEMA bench")
            for (suffix, is_nested), path in paths.items():
                for form in (name for name, fields in FORMS.items() if fields[0] == is_nested):
                    rates = [round(measure_rate(cluster, path, form, row_count)) for _ in range(3)]
                    print(f"{suffix}, {form}: {rates} rows/s", flush=True)


if __name__ == "__main__":
    main()
