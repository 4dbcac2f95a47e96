# Library choices

**Problem.** The system is Java, and each piece of plumbing should be one well-kept library. The figures
here come from a comparison made before the design, on one pinned core; entries on single components have
later ones.

| Need | Chosen | Alternatives and numbers |
|---|---|---|
| SQL execution | DuckDB 2.0, embedded | 1.5.6 runs small queries about 1.5 times as fast, but ended a failed stream after 4.7 of 9 million rows with no error. A wrong answer outranks speed. |
| Catalog | ZooKeeper 3.9 | Under the peak mix it made 196-200 swaps/s; Ratis made 15 and etcd 38. See [catalog.md](catalog.md). |
| Parquet writing | parquet-java's format structures | DuckDB's `COPY` costs 3.8 ms per 500-row file and parquet-java's writer 0.5-1.5 ms, at 2,200 files/s. See [parquet-encoding.md](parquet-encoding.md). Compaction does use `COPY`, because it also sorts and merges. |
| HTTP API | Netty | It [replaced Helidon SE](event-loop.md), which cannot refuse a request without a thread. Helidon had 51,000 requests/s, against 79,000 for Vert.x and 34,000 for Jetty. |
| HTTP for the store | Jetty | Helidon refuses the `aws-chunked` bodies that unmodified S3 clients send. |
| Object store client | AWS SDK | The engine must reach the stand-in exactly as it reaches S3. |
| Metadata encoding | protobuf | Fields can be added without a migration. |
| Internal RPC | Netty | It [replaced gRPC](internal-rpc.md), at a third of the CPU time per call. |

**What Java keeps.** Names, versions, rights, pruning, caching and all remote I/O. DuckDB sees only local
files and tables, with external access and extensions off. Its own settings do not separate datasets, so
statements also pass an allowlist.

**A choice against the default.** The node cache uses Guava's LRU and not Caffeine. Caffeine favors
frequently read entries, and the most frequently read manifest is the next to be superseded.
