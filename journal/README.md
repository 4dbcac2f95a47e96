# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../README.md#documentation) describes the present. [`bugs/`](bugs/) has one file for each bug, with its symptom, cause, fix and test.

## Foundations

- [prior-art](prior-art.md): Existing systems, and what they lack
- [library-choices](library-choices.md): The library for each piece of plumbing
- [root-structure](root-structure.md): One root for 200,000 tables
- [entry-groups](entry-groups.md): Less metadata per commit
- [row-changes](row-changes.md): Upserts, overwrites and deletes without reading old rows
- [deletion-vectors](deletion-vectors.md): Resolving a delete once, without rewriting its files
- [replaced-keys](replaced-keys.md): Random upserts without comparing all pairs of segments
- [key-index](key-index.md): Lookups, scans and merges of large tables with random keys
- [shared-file-indexes](shared-file-indexes.md): Clones and restores as one small commit
- [work-on-many-files](work-on-many-files.md): Verification, backups, expiry and Iceberg exports at 50,000 files
- [format-4](format-4.md): The additions of format 4, and the rules for each
- [latest-by](latest-by.md): Keeping the row with the latest event time
- [max-future](max-future.md): Wrong clocks in a `LATEST BY` table
- [column-conversion](column-conversion.md): Integers that become `DOUBLE` or `DECIMAL`
- [ttl](ttl.md): Expiring rows without trusting a clock
- [change-scan](change-scan.md): Reading the rows that differ between two versions
- [stored-predicates](stored-predicates.md): The stored form of a delete's condition
- [parquet-encoding](parquet-encoding.md): Encoding and decoding small Parquet files

## Commits

- [commit-protocol](commit-protocol.md): Many writers through one root pointer
- [hot-rows](hot-rows.md): Concurrent updates of one row, and small DML without DuckDB
- [commit-latency](commit-latency.md): The steps that a commit waits for
- [embedded-files](embedded-files.md): One object for a batch's data and metadata
- [commit-throughput](commit-throughput.md): Writing manifests on several threads
- [commit-rate-limit](commit-rate-limit.md): Where the serial section spends its wall time at 500 to 2,000 commits/s
- [commit-pipeline](commit-pipeline.md): Applying commits on workers, across the commits of one dataset and across packs
- [commit-window](commit-window.md): A sliding window of commits, and blocks in the write log
- [byte-manifests](byte-manifests.md): One thread that copies the writers' bytes, in place of the window
- [one-request-commits](one-request-commits.md): Opening an attempt with its submit, and refusing late copies
- [seal-interval](seal-interval.md): Fewer PUTs per commit without a longer tail
- [sequencer-load](sequencer-load.md): One sequencer at ten times the load
- [sequencer-overload](sequencer-overload.md): Keeping goodput and fair shares beyond capacity
- [write-overload](write-overload.md): Refusing commits instead of queueing them
- [conflict-detection](conflict-detection.md): Refusing only commits whose reads changed
- [conflict-index](conflict-index.md): Checking old bases through a stored index
- [conflict-hints](conflict-hints.md): Deletes beside writers whose tenants interleave
- [idempotency](idempotency.md): Storing outcomes atomically with their commits
- [outcome-filters](outcome-filters.md): Key lookups after a day of commits
- [silent-nodes](silent-nodes.md): Clients that leave a frozen node, without adding to an overload
- [slow-members](slow-members.md): Slow nodes and catalog members
- [catalog-members](catalog-members.md): Changing the catalog's members online
- [stale-reads](stale-reads.md): Reads during an outage of the catalog
- [closed-times](closed-times.md): A timestamp without a later commit
- [version-times](version-times.md): Repeatable reads by time

## Failover and recovery

- [catalog](catalog.md): The replicated catalog, with old and empty disks
- [failover](failover.md): Replacing a sequencer and recovering intents
- [hot-standby](hot-standby.md): A standby that takes over without reading metadata
- [lease-downtime](lease-downtime.md): Measuring an outage without wall clocks
- [retention-and-restore](retention-and-restore.md): Retention, and restoring a lost catalog

## Loading and exporting

- [iceberg-import](iceberg-import.md): Making a table equal an Iceberg snapshot, without a copy
- [ingest-cost](ingest-cost.md): The CPU time and allocation of a commit
- [small-commits](small-commits.md): The CPU time of a small commit, by duty
- [column-batches](column-batches.md): An encoding for files of a few rows
- [row-scanner](row-scanner.md): Parsing JSON rows, and loading every format by column
- [row-cost](row-cost.md): The CPU time of a row, from the socket to the sealed file
- [bulk-transfer](bulk-transfer.md): Large loads and results
- [imports](imports.md): Validating and converting imported Parquet files
- [nested-input](nested-input.md): Loading structs, lists, maps and unknown columns
- [ambiguous-input](ambiguous-input.md): Refusing ambiguous CSV files, frames and reruns
- [assignment-casts](assignment-casts.md): Assignments that would lose digits
- [iceberg-export](iceberg-export.md): Exporting one version to Iceberg readers

## Query execution

- [nested-columns](nested-columns.md): Structs, lists and maps as leaf columns
- [query-binding](query-binding.md): Binding SQL to versions
- [one-resolver](one-resolver.md): One component for names and rights
- [cached-analysis](cached-analysis.md): One analysis for each shape of statement, and one list of rewrites
- [fragments](fragments.md): One aggregation on many nodes
- [java-executor](java-executor.md): Running DuckDB's plans in Java
- [scalar-expressions](scalar-expressions.md): Matching DuckDB's function results
- [json-extraction](json-extraction.md): Extracting values from JSON
- [executor-kernels](executor-kernels.md): Computing on dictionary codes
- [parallel-operators](parallel-operators.md): Idle cores in every operator
- [key-ranges](key-ranges.md): Bounded memory, and scans beyond the cache
- [join-order](join-order.md): Ordering joins at run time
- [first-rows-per-key](first-rows-per-key.md): Reading only the latest rows of each key
- [one-scan](one-scan.md): One scan instead of five
- [cold-scans](cold-scans.md): The requests and bytes of a cold scan
- [page-indexes](page-indexes.md): Reading only a tenant's pages, and what a request costs
- [pack-blocks](pack-blocks.md): Cold reads of metadata packs
- [partial-aggregates](partial-aggregates.md): Reusing each file's aggregates
- [materialized-views](materialized-views.md): Exact views from stored partial aggregates
- [view-archives](view-archives.md): Totals that outlive expired rows
- [view-sketches](view-sketches.md): Distinct counts, quantiles and variances in views
- [view-choice](view-choice.md): Caching the match with views, preloading partial aggregates, and views in DuckDB
- [short-statements](short-statements.md): The fixed cost of small joins and scans
- [view-maintenance](view-maintenance.md): Partial aggregates against maintenance in the commit
- [duckdb-upgrades](duckdb-upgrades.md): Removing the ties to one build of DuckDB
- [duckdb-test-replay](duckdb-test-replay.md): Replaying DuckDB's later tests, and the differences
- [dml-read-sets](dml-read-sets.md): Pruning DML by joins, and exact reads of many keys
- [duckdb-processes](duckdb-processes.md): Isolating DuckDB in child processes
- [local-file-integrity](local-file-integrity.md): Detecting damaged files on a node's disk
- [hot-tables](hot-tables.md): Hot tables (removed)
- [heap-scans](heap-scans.md): Scans from the heap (replaced)
- [decoded-row-groups](decoded-row-groups.md): Caching decoded row groups for those scans

## Serving queries

- [witnesses](witnesses.md): Confirming the latest version
- [speculative-reads](speculative-reads.md): Running a statement during its version check
- [change-feed](change-feed.md): Routing, the change feed and file push
- [following](following.md): A replica's cost of following commits
- [resident-tables](resident-tables.md): Recent rows outside the heap, which ignore compaction
- [resident-views](resident-views.md): Groups of views and aggregates of minutes that follow commits
- [shards](shards.md): Ranges of a dataset's key on small nodes
- [replicas](replicas.md): How many replicas a dataset gets
- [cold-start-capacity](cold-start-capacity.md): The load that 32 cores hold from a cold start
- [heap-growth](heap-growth.md): Why five times the load collapses on a new machine, and the collectors tried
- [frozen-replicas](frozen-replicas.md): Hedging around frozen nodes
- [forwarding](forwarding.md): Forwarding and cancelling queries
- [direct-replica-routing](direct-replica-routing.md): Clients that connect to replicas
- [internal-rpc](internal-rpc.md): Frames instead of gRPC
- [warm-up](warm-up.md): Warming a node before it is ready
- [overload](overload.md): Overload on one-core nodes
- [scheduler](scheduler.md): One scheduler for all work
- [fair-shares](fair-shares.md): Sharing a node among tenants
- [quotas](quotas.md): Optional limits on a tenant
- [query-log](query-log.md): The query log, and metrics by dataset
- [system-tables](system-tables.md): System tables, the console and deployment files
- [event-loop](event-loop.md): Queueing and refusing queries before they are parsed
- [query-batches](query-batches.md): Goodput and fairness on a saturated core
- [memory-budget](memory-budget.md): One budget for requests and caches
- [node-memory](node-memory.md): A small node's memory, and the collectors at the real data rate
- [cold-start](cold-start.md): The ahead-of-time cache, and a shorter warm-up
- [node-runtime](node-runtime.md): The garbage collector and the allocator

## PostgreSQL port

- [postgres-protocol](postgres-protocol.md): The wire protocol
- [postgres-catalog-conflicts](postgres-catalog-conflicts.md): Validating a catalog query by its result
- [postgres-batches](postgres-batches.md): Combining the executions of a batched upsert
- [postgres-dialect](postgres-dialect.md): Translating PostgreSQL's dialect
- [postgres-numeric](postgres-numeric.md): A `numeric` without a fixed scale
- [postgres-translation-slots](postgres-translation-slots.md): One translation for all values of a query
- [postgres-latency](postgres-latency.md): Why the port was slower than HTTP
- [postgres-view-templates](postgres-view-templates.md): Views in the reader's time zone
- [dashboard-recipes](dashboard-recipes.md): One version for a BI tool's refresh

## Access control

- [access-log](access-log.md): Tokens in a log in the object store
- [stream-positions](stream-positions.md): Stream positions in the relation tree
- [streamed-results](streamed-results.md): Streamed results of the Java executor
- [kafka-sink](kafka-sink.md): The Kafka Connect sink
- [kafka-truncation](kafka-truncation.md): Detecting a Kafka log that was truncated and has grown again
- [kafka-transactions](kafka-transactions.md): Keeping a producer's transaction in one commit
- [clones](clones.md): Clones reuse the restore
- [branches](branches.md): Branches as stored change sets, and keeping late rows at their publication
- [revert](revert.md): Undoing one commit
- [online-backup](online-backup.md): Online backups from the object ledger
- [row-policies](row-policies.md): Restricting a tenant to its rows
- [signed-store-requests](signed-store-requests.md): Clients without store credentials
- [jwt-issuers](jwt-issuers.md): JWTs that applications sign
- [pins-of-limited-tokens](pins-of-limited-tokens.md): Pins of tokens that read only some datasets
- [unsafe-defaults](unsafe-defaults.md): Tokens without datasets, restores with a TTL, and the advice to replace a table

## Maintenance

- [compaction-policy](compaction-policy.md): Which files to merge
- [compaction-convergence](compaction-convergence.md): Compaction that is bounded and converges
- [seal-steps](seal-steps.md): Sealing large commits in one step, on all cores and nodes
- [tiers](tiers.md): Merging history into time partitions that are divided by tenant
- [time-outliers](time-outliers.md): Keeping late rows and wrong clocks from defeating pruning
- [compaction-throttles](compaction-throttles.md): Throttling writers that outrun compaction
- [compaction-assignment](compaction-assignment.md): Which node compacts a table
- [compaction-cost](compaction-cost.md): The CPU time of compaction
- [tail-flush](tail-flush.md): Merging small commits in one pass, and longer tails
- [wide-tables](wide-tables.md): File sizes and bounds of wide, sparse tables
- [compaction-output-growth](compaction-output-growth.md): Why compaction's output grew in the soak
- [checkpoint-erasure](checkpoint-erasure.md): Erasing dead metadata without copying the live metadata
- [cleanup](cleanup.md): Deleting garbage safely under pauses and clock jumps
- [delete-rate](delete-rate.md): Adapting deletes to S3's throttling

## Object store

- [request-hedging](request-hedging.md): Hedging and failover of store requests
- [direct-puts](direct-puts.md): PUTs and ranged GETs without the SDK's pipeline
- [miss-priority](miss-priority.md): Commits before cache misses
- [store-replication](store-replication.md): Replicating the bundled store
- [store-members](store-members.md): Adding and removing members online, and zones
- [store-routing](store-routing.md): Sending requests to a member that has the object
- [store-scrub](store-scrub.md): Scrubbing the bundled store
- [store-tombstones](store-tombstones.md): Purging its tombstones
- [store-identity](store-identity.md): Detecting a copy or an old disk

## Testing

- [simulation](simulation.md): Deterministic simulation of the commit protocol
- [chaos](chaos.md): Checking the guarantees on real processes
- [fault-checks](fault-checks.md): What the fault tests cover
- [large-commit-history](large-commit-history.md): Checking large commits against a model, and the verdicts
- [mechanism-histories](mechanism-histories.md): Histories that must exercise each mechanism, and the verdicts for 0.6.0
- [independent-tests-0.7](independent-tests-0.7.md): The verdicts for 0.7.0
- [postgresql-differential-test](postgresql-differential-test.md): Comparing the port with PostgreSQL

## Measurements

- [benchmark](benchmark.md): The benchmark's checker, peer and limit
- [query-tail](query-tail.md): The query p99 on one machine
- [query-stages](query-stages.md): Each stage of the median and the p99 query
- [time-slices](time-slices.md): Wake-up latency in the kernel's scheduler
- [missed-targets](missed-targets.md): Profiles of missed latency targets
- [optimization-gains](optimization-gains.md): The gain of each switch
- [real-machines](real-machines.md): Runs that failed on separate machines
- [one-core-machines](one-core-machines.md): The collector, compiler and warm-up on thirty one-core machines
- [ten-times-rehearsal](ten-times-rehearsal.md): Ten times the load on 84 machines
- [large-clusters](large-clusters.md): Cold starts on separate machines
- [node-count](node-count.md): The work of the sequencer and the catalog with up to 1,000 members
- [ten-times-load](ten-times-load.md): Attempts at ten times the load
- [single-machine-runs](single-machine-runs.md): Past results on one machine
- [cluster-runs](cluster-runs.md): Past results on up to 903 machines, and the soak
- [where-time-goes](where-time-goes.md): The main job on 300 query nodes against its limits, and what gives way under more load
- [correctness-cost](correctness-cost.md): What the fixes after 0.3.0 cost at the reference load
- [volume-runs](volume-runs.md): Past results on a large history, and heavy ingest
- [real-rate-machines](real-rate-machines.md): The real data rate and ten times the load on 330 machines
- [shards-on-machines](shards-on-machines.md): The busiest dataset on twelve one-core machines
- [resident-views-on-machines](resident-views-on-machines.md): The busiest dataset on one-core machines, with resident views
- [telemetry-workload](telemetry-workload.md): Checking 3.6 million rows a second, and where their time goes
- [volume-collapse](volume-collapse.md): Why 30,000 rows per commit collapsed on 32 cores
- [full-rate](full-rate.md): From three quarters of the real data rate to all of it
- [cpu-headroom](cpu-headroom.md): What the slowest queries wait for at the full data rate

[Final checks of 0.3.0](final-checks.md) has the soak and the last fault runs.
