# The cost of a commit

## Problem

A commit of 1,000 rows in 22 tables cost 26 ms of node CPU and 14 MB of allocation, maintenance included. The target is 10 ms. **It is not shown.**

## Method

Two nodes ran `lockstep bench --scale 0.25 --ramp --query-rate 20 --history-rows 200000 --preload-window 0s --long-query 0s --warm-up 45s --duration 25s`, once per build.
JFR sampled allocation and CPU time for 20 s, which is 500 commits. The 32 cores had a load average of 110 to 235, and the JIT had not finished. The CPU time of
unchanged code varied by 20% between runs, which exceeds every gain below, so only allocation is attributed.

A temporary single-threaded loop also parsed, fingerprinted and staged 22 JSON files of ten columns, a third of them keyed. All builds ran at the same time.

## Where the time goes

Before the changes, per commit:

| Work | CPU, ms | Allocation, MB |
|---|--:|--:|
| gRPC and the change feed | 6.4 | 1.6 |
| The request: JSON, predicates, Parquet | 5.6 | 3.7 |
| Compaction's rewrites | 5.1 | 3.8 |
| S3 client | 4.9 | 0.4 |
| Sequencer | 3.9 | 1.1 |
| Decoding on replicas | 2.1 | 0.7 |
| All Java threads | 33 | 12.3 |

The roofline is about 3 ms: 190 KB of JSON at 400 MB/s, 0.5 MB through zstd at 500 MB/s and back, 160 KB of MD5 and SHA-256, and some 30 socket operations.
The loop needs 2 ms for what took a node 3.2. The first guess, that boxing dominates, was wrong at this commit size. Most time is the fixed cost of files, calls and requests.
The largest single item is the AWS SDK's pipeline, of which signing and hashing are a quarter even with `--heavy`.

## Changes

| Build, cumulative | Request, MB | Rewrites, MB | Loop, 990 rows: ms; MB | Loop, 9,900 rows: ms; MB |
|---|--:|--:|--:|--:|
| Before | 3.72 | 3.77 | 1.7-2.5; 3.86 | 16-21; 16.7 |
| Compaction in column batches; one set of encoder buffers per row group | 2.78 | 3.01 | 1.6-2.3; 2.66 | 15-16; 13.9 |
| JSON into column buffers; packs assembled with one copy | 2.63 | 2.67 | 1.8-2.1; 2.35 | 18-19; 10.7 |
| [Embedded files](embedded-files.md); one encoding of the change set; pooled zstd contexts | 2.24 | 2.74 | 1.5-1.9; 2.26 | 14-17; 10.4 |

Compaction now sorts and encodes up to 8 MiB of values in the node. Above 100,000 values it used to send them to DuckDB, whose CPU time these profiles do not include.

With all changes and a second replica, a commit took 31 ms and 10.0 MB at 50 commits/s, at a load average of 57. That build also reads page headers without
parquet-java's validator, which formats an error message for every page. With `--heavy`, in one run each, the request fell from 17.5 to 11.4 MB and the whole commit from 36 to 31 MB.

## Not tried

- A leaner S3 client for PUT, and one message per replica for a batch's nodes and files.
- Page headers and footers without Thrift objects, which allocate 0.8 MB per commit.
- Handing a compaction's columns to the local replica, which decodes them again.
- Compiling an overwrite's predicate once for all of a commit's tables: 0.7 ms and 0.5 MB.
