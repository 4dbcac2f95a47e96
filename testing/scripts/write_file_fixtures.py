"""Writes the files that ForeignFilesTest loads. Needs pandas, polars, pyarrow and PySpark."""

import datetime
import decimal
import os
import shutil
import tempfile
from pathlib import Path
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

OUTPUT_DIRECTORY = (
    Path(__file__).resolve().parents[2] / "engine/transaction/src/test/resources/files"
)
LAST_NANOSECOND = pd.Timestamp("2025-12-31 23:59:59.999999999")


def write_parquet(name: str, columns: dict[str, Any], **options: Any) -> None:
    pq.write_table(pa.table(columns), name, store_schema=False, **options)


def write_pandas_files() -> None:
    frame = pd.DataFrame({"id": [10, 20, 30], "name": ["a", "b", "c"]})
    frame.set_index("id").to_parquet("range-index.parquet")
    frame.set_index("id").to_feather("range-index.feather")
    pq.write_table(pa.table(frame.set_index("id")).slice(1), "stale-index.parquet")
    unordered = frame.iloc[[2, 0, 1]]
    unordered.to_parquet("unnamed-index.parquet")
    unordered.to_feather("unnamed-index.feather")
    unordered.to_csv("unnamed-index.csv")
    pd.DataFrame({"time": [LAST_NANOSECOND, pd.Timestamp(-1)]}).to_parquet("nanoseconds.parquet")


def write_polars_files() -> None:
    frame = pl.DataFrame({"id": [10, 20, 30], "name": ["a", "b", "c"]})
    frame.write_parquet("polars.parquet")
    frame.cast({"name": pl.Categorical}).write_ipc("polars.arrow")
    frame.write_json("polars.json")


def write_pyarrow_files() -> None:
    write_parquet("original.parquet", {"id": [1, 5, 9]})
    write_parquet("corrected.parquet", {"id": [1, 6, 9]})
    write_parquet("nan.parquet", {"ratio": [1.0, float("nan")]})
    write_parquet("brotli.parquet", {"id": [1, 5, 9]}, compression="brotli")
    write_parquet(
        "byte-stream-split.parquet",
        {"price": pa.array([decimal.Decimal("-1.25")], pa.decimal128(20, 2))},
        use_dictionary=False,
        column_encoding="BYTE_STREAM_SPLIT",
    )
    write_parquet(
        "unusual-types.parquet",
        {
            "count": pa.array([2**64 - 1], pa.uint64()),
            "ratio": pa.array([1.5]).cast(pa.float16()),
            "time": [datetime.time(12, 30)],
        },
    )
    write_parquet("invalid-utf8.parquet", {"name": pa.array([b"\xff"]).view(pa.string())})
    write_parquet("malformed-json.parquet", {"document": pa.array(["{"], pa.json_())})
    damaged = Path("flipped-bit.parquet")
    write_parquet(
        damaged.name, {"id": [1, 2222, 9999]}, compression="none", write_page_checksum=True
    )
    value, flipped = (number.to_bytes(8, "little") for number in (2222, 2223))
    damaged.write_bytes(damaged.read_bytes().replace(value, flipped))
    # Only the first occurrence of the maximum is a value; the others are statistics.
    damaged = Path("wrong-statistics.parquet")
    write_parquet(damaged.name, {"id": [1, 2222]}, compression="none")
    damaged.write_bytes(damaged.read_bytes().replace(value, flipped, 1))


def write_spark_files() -> None:
    settings = {
        "spark.master": "local[1]",
        "spark.ui.enabled": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.sql.session.timeZone": "America/Los_Angeles",
        "spark.sql.parquet.datetimeRebaseModeInWrite": "LEGACY",
        "spark.sql.parquet.int96RebaseModeInWrite": "LEGACY",
    }
    files = [
        ("spark-lz4.parquet", "lz4", "TIMESTAMP '1969-12-31 23:59:59.999999Z' time"),
        (
            "spark-legacy.parquet",
            "snappy",
            "DATE '1582-10-04' day, TIMESTAMP '1000-01-01 00:00:00Z' time",
        ),
    ]
    with SparkSession.builder.config(map=settings).getOrCreate() as spark:
        for name, compression, columns in files:
            with tempfile.TemporaryDirectory() as directory:
                spark.sql(f"SELECT {columns}").write.parquet(
                    directory, mode="overwrite", compression=compression
                )
                shutil.copy(next(Path(directory).glob("part-*.parquet")), name)


if __name__ == "__main__":
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    os.chdir(OUTPUT_DIRECTORY)
    write_pandas_files()
    write_polars_files()
    write_pyarrow_files()
    write_spark_files()
