# Hot rows, and small DML without DuckDB
