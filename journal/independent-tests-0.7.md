# Independent tests of 0.7.0

A tester (a model) that wrote none of the mechanisms ran these on four cores of a machine with a load of 30 to 180. Each is one run. The models of the new features were scripts against real processes, and are not in the repository.

| Run | Commit | Result |
|---|---|---|
| `bin/test-history`, 170 s, seed 9302, 6 faults | c7f520550 | Passed: 353 commits, 1,417 statements, and every required mechanism |
| The same, 200 s, seed 9301, files of 512 KiB | near b462aedb8 | No wrong answer in 2,786 statements. It failed only because such files have no page or key index |
| `lockstep chaos`, 6 min, seed 2102, 5 commits and 6 pages a second, 8 faults with `zone-loss` and `catalog-member-change` | eddfccc2a | **Failed:** 63 commits had no outcome after 3 min. No loss and no wrong answer in 1,037 committed keys |
| The same rates, seed 2103, a partition, pause and kill of the sequencer | deb805a01 | **Failed** likewise, with 5 such commits. It was stopped after 5 minutes of `long-delete-lists`, so its answers were not checked |
| `bin/test-differential`, 21 and 6 histories on new seeds | near d722aef0e, c7f520550 | 5,148 equal results and no difference. The first read 23 page selections, and failed its limit on refused JSON orderings, with 278 |
| Both scripts of `bin/test-upgrade 802017d4` | eddfccc2a, c7f520550 | Passed, with tiers, both indexes, a shared clone, a closed time and a backup |
| Branches, `PUBLISH` and `REVERT` against a model | 279e8253f and later | 34 histories and 52 conflict cases agree. So do 22 publications, 67 reverts and an archive beside ingest, under 6 faults |
| Hot rows, replayed in version order | d722aef0e, 8d7757ac5 | 1,804 commits agree, under 12 kills or pauses of the sequencer |
| Conflicts at old bases, and retries in one request | 8d7757ac5 | 1,140 commits and 40 retries agree |
| Resident views and cached periods against DuckDB | near b462aedb8 | 7,562 results agree, also on branches, for tenants and with own writes |
| Nested columns against a model and DuckDB | 19ffd854e | 12 histories and about 410 statements; see the finds |
| Iceberg imports against PyIceberg | 93f7343ee, 19ffd854e | 79 results agree; see the finds |

## Verdicts

| Promise | Verdict |
|---|---|
| P1 durability, P2 atomicity, P3 one version, P4 freshness | Held in both histories and in the checked run of `chaos` |
| P5 recovery within 30 s | Held in 1,428 checks, after [one fix](bugs/recoveries-end-each-term.md) |
| P6 one outcome | No key had two. On saturated cores, some had none for 3 minutes |
| P7 conflicts | Held, without a false conflict in the histories |
| P8 retention | Held in 2,705 checks, with a period of 20 s |
| P9 cost | Not tested |
| One version for each timestamp | Held, except [if the catalog is lost with a store outage](bugs/closed-time-lost-with-catalog.md) |
| Views, policies, TTL, clones, positions | No wrong answer in the histories |
| Rights on branches, reverts and imports | Held, after [one fix](bugs/denial-names-other-dataset.md) |
| Overload gives refusals within 5 s, and no collapse | **Not held** on four saturated cores: commits took 10 s on average, and retries sustained the load |

## Finds

All are fixed: [NULLs and a moved policy after an Iceberg import](bugs/iceberg-import-keeps-incomplete-entries.md), [an extra row after a revert](bugs/revert-merges-signed-zeros-in-lists.md), a `CREATE OR REPLACE TABLE ... AS` that conflicted with itself beside an archive, and a refused `s.*`.

The commits without an outcome in [0.6.0](mechanism-histories.md) came from repeated failovers, which had two causes: [a backlog of recoveries](bugs/recoveries-end-each-term.md), and [a convoy in the catalog's client](bugs/catalog-client-waits-for-carriers.md).
With both fixes, terms of seed 2102 ended only at faults, but its commits still starved. The workload exceeds four shared cores even at a quarter of its rate.
The authors then ran `121296321` on 16 idle cores at the default rates, which are four to seven times as high: seed 2103 for 3 minutes with the faults above, and seed 2102 for 5 minutes with eight kinds of fault, among them `zone-loss` and `catalog-member-change`.
Neither had a violation, in 10,068 checks of complete histories. That points to the saturation, but the other rates make these other histories, and the failure on four cores stays open. While the sequencer was paused or cut off, the commit p99 was 13 to 14 s, and that of pages 6 to 15 s.
The delete that was refused for a minute was not reproduced, and its cause is not established. Its fault sends more than the 16 MiB of conditions that may be pending, so it probably waited for compaction; the failure now names the responses.

## Changed tests

The tests that changed for 0.6.0 and 0.7.0 were compared with their earlier forms. Only `CloneSimulationTest` had become weaker: its ten seeds no longer reached the state that exposes its planted bug. It now runs the seed that does with the real cleanup too.

## Not covered

No run lasted 30 minutes. `shard-split` passed once, without other load. The console was not tested, and `catalog-restore` only on 0.6.0. The differential test has one writer, so conflict hints are counted only in `chaos`, as `hashed_reads`.
