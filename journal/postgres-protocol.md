# The PostgreSQL protocol

All timings are from `ProtocolBenchmark`, which `bin/measure-interfaces` has since replaced, on a 32-core machine with a load
average of 60 to 120. Only figures from the same run are comparable.

## One binding per query

A driver sends Describe before Execute, and says nothing about whether more statements follow in the
same implicit transaction. Answering each message as it arrives would bind every query twice, and
run it in a transaction on the connected node, away from its dataset's caches.

A client must send Flush or Sync before it waits, so the session can read one message ahead. Describe
followed by Execute is answered from the result. Execute followed by Sync is a lone statement, which
takes the same routed path as HTTP. A prepared panel took 16.3, 15.2 and 14.2 ms, against 16.9, 15.2
and 14.8 ms over HTTP. The version without lookahead was not built.

Routed pages could not be cancelled, so forwarding gained a page id and a `CancelPage` call.

## pg_catalog

Matching the known queries of each tool breaks with every release of that tool, and DuckDB's own
`pg_catalog` describes none of our tables. So the system relations are temporary views over four
tables, which are filled from the snapshot with the readable datasets only. The client's query passes
the normal allowlist, so the rewriter is not part of the security boundary. A catalog query took 55
to 90 ms on a warehouse of two relations. Its cost on a large warehouse has not been measured.

- Wrong guess: that `~` needs rewriting because DuckDB matches the whole string. DuckDB 2.0 matches
  anywhere, as PostgreSQL does, and the rewrite was removed.
- Settings were a table at first. Grafana calls `current_setting` inside `generate_series`, where
  DuckDB allows no subquery, so they are now a constant.
- psql 15 worked at once. psql 18 sends two further queries to the same server version.
- Drivers that inline parameters write `'\x0102'::bytea` and `'0.12345'::numeric`. DuckDB accepts
  both with other meanings, so they are translated.

## Large results

The worst gap was a result of 500,000 rows. In a profile, about 70% of the samples formatted and
buffered values, on the thread that also waits for the engine's next batch. Batches are now encoded
in parallel and sent in order.

| Encoding | Text, ms | Binary, ms | HTTP JSON in the same run | HTTP Arrow in the same run |
|---|---|---|---|---|
| Serial | 772, 749, 760 | 707, 757, 748 | 1,004, 1,179, 1,164 | 123, 113, 106 |
| Parallel | 1,238, 900, 846 | 1,201, 883, 904 | 1,604, 1,665, 1,563 | 202, 199, 180 |

The machine was busier during the second run, and the absolute times are worse. Relative to the
unchanged Arrow path, text went from 6.3-7.1 times to 4.5-6.1 times. The two builds were not
alternated, so this is weak evidence, and should be repeated on an idle machine. Every value is still
boxed; encoding straight from column vectors is the next thing to try.

## Idempotency keys and COPY

An interactive transaction gets its fingerprint at COMMIT; see [idempotency.md](idempotency.md).
Its conflicts are not recorded, or a retry loop on `40001`
would never end.

The only bulk operation on a keyed table is an upsert, but PostgreSQL users expect COPY to refuse a
duplicate. COPY therefore compares the row counts before and after, unless it has the option `UPSERT`.

## Against JSON and Arrow, on the Java executor

Three runs of `lockstep bench --scale 0.1`, one for each protocol, shared two nodes at the same time. The load average was
above 200 on 32 cores. Query p50 / p99 in ms, from one run of 50 s:

| Workload | JSON | Arrow | PostgreSQL |
|---|--:|--:|--:|
| `fleet` | 2.25 / 7.2 | 2.30 / 7.3 | 2.80 / 7.9 |
| `dashboards` | 2.92 / 8.1 | 3.15 / 10.4 | 3.91 / 10.9 |

With inline literals the translation cache misses, and parsing and translating take a quarter of a session's CPU time, in a flat
profile. Each statement of a page is also forwarded by itself. Not tried: a cache of translations with slots for
literals, and forwarding a pipeline as one page.
