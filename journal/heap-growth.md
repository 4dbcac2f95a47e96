# Heap growth and the collector at five times the load

## Problem

Five times the reference load [held in one run and collapsed in others](cold-start-capacity.md#on-32-cores). **It is still not held reliably.** `bin/measure-capacity` now prints latencies beside
the CPU time by thread. All figures are from 32 AMD EPYC cores of a shared host, unless stated. Latencies are p50 / p99 in ms, and no answer was wrong.

```sh
bin/measure-capacity --scale 5 --history-rows 300000 --preload-window 20s --warm-up 20s --duration 20s --sample-interval 4s
```

| At `46219b9a`, in this order on a new virtual machine | Failed | Query | Commit | Node cores | Collector's | Kernel's, at most |
|---|--:|--:|--:|--:|--:|--:|
| ZGC | 66,029 | Timeout | 2,120 / 11,944 | 19.6 | 4.6 to 7.2 | 15 |
| ZGC again | 0 | 2.5 / 26 | 125 / 269 | 15.7 | 2.6 to 3.3 | 6 |
| G1, with a goal of 20 ms | 0 | 0.9 / 24 | 95 / 192 | 11.7 | 1.1 | 5 |
| Generational Shenandoah | 0 | 1.0 / 35 | 93 / 252 | 13.0 | 1.0 to 1.7 | 7 |
| ZGC, on another new machine | 27,298 | 652 / timeout | 487 / 6,197 | 19.3 | 3.9 to 5.5 | 15 |

**The trigger is the first touch of memory.** The host backs a virtual machine's pages on demand, for seconds per GiB. ZGC answered the load by growing both heaps to
their 16 GiB, in pages of 4 KiB, which took about 10 cores for 8 s. Both first runs on a machine collapsed, and the second run did not.

Two loops kept the backlog. Only the first is fixed.

1. [The feed waited behind the queries that had missed it](bugs/late-feed-sustains-overload.md).
2. A young collection costs ZGC about five times what it costs G1: 750 against 150 ms of CPU time on 8 cores. Under a backlog they ran back to back, so
   the waiting commits survived each one, and the next took longer: from 0.5 to 4.3 s on the sequencer's node. That the waiting commits are what survives is inferred, not measured.

*Wrong guesses:* queries read few more files (4.0 when healthy, at most 5.4 in a collapse), and neither fair shares nor the query log appeared in a profile or a thread dump.
Only one node logged allocation stalls, and a later collapse had none.

## Options

| Option | Result |
|---|---|
| **ZGC with a soft limit near the live data, and huge pages through `MADV_COLLAPSE`** (`ZgcHeap`, chosen); includes the feed's fix | The kernel's peak halved, but the collector still took 4 to 5 cores. First runs had 6,099 failures with 4 GiB of headroom, and 7,345 with 5.3 GiB and the smaller write log below |
| That, promoting at once, with a spike tolerance of 1 | No failure in a second run, but normal only after 24 s |
| Generational Shenandoah | A cycle costs as much as ZGC's; it runs fewer by touching the whole heap. It ignored a changed soft limit, and [has crashed on JDK 25](https://github.com/adoptium/adoptium-support/issues/1386) |
| Touching the whole heap at the start | Not built. An idle local cluster would take a third of the machine's memory |
| G1 with a goal of 10 ms | On 8 cores at `--scale 1.25`, 0.9 / 29. The young generation's minimum of 5% makes pauses of 25 to 40 ms |
| G1 with `MaxGCPauseMillis=6`, `NewSize=160m`, `G1MaxNewSizePercent=10`, `MaxTenuringThreshold=0` and compact headers | Similar options gave 0.8 / 14 in that setup. But the reference load had 1.2 / 9.3 against ZGC's 1.2 / 4.8. A first run at five times had 24,377 failures: the host withheld 5 cores, and the median pause was over 20 ms |
| Six nodes with `ActiveProcessorCount=8` | Commits took 10.6 s at the median, against 5.8 s without it |

## Fewer survivors

A heap dump at 125 commits a second had 7.0 million live objects on the sequencer's node, and 2.6 million on the other. `WriteLog` held 4.3 million: the decoded
writes of 30 s, of which digests rule out nearly all. Small writes now stay encoded until a check needs them, which by that dump removes about 2.4 million.
The sequencer also no longer pushes metadata to its own node, where the undecoded copy displaced the decoded one. Neither gain in CPU time was isolated.

## Result

One run per row, with all changes. Steal time differs so much that the rows at five times cannot be compared with those above.

| Scale; nodes | New machine | Failed | Query | Commit | Node cores | Stolen cores |
|---|---|--:|--:|--:|--:|--:|
| 1; 2, without `ZgcHeap` | No | 0 | 1.2 / 4.8 | 68 / 138 | 3.5 | 0 |
| 1; 2 | No | 0 | 1.1 / 4.6 | 66 / 125 | 3.3 | 0 |
| **4; 2** | Yes | 0 | 1.1 / 8.5 | 80 / 187 | 12.7 | 0 to 2 |
| **4; 2** | No | 0 | 1.0 / 5.1 | 70 / 167 | 11.7 | 0 to 1 |
| 4; 6 | No | 0 | 4.5 / 217 | 202 / 2,787 | 19.6 | 0 to 1 |
| 5; 2 | Yes | 17,899 | 1,090 / timeout | 3,592 / 13,902 | 17.7 | 1 to 7 |
| 5; 2 | No | 12,833 | 203 / timeout | 7,127 / 19,284 | 16.5 | 2 to 8 |
| 5; 6, with compact headers | No | 0 | 14 / 1,253 | 5,808 / 15,213 | 21.5 | 0 to 1 |

At four times, two nodes cleared the backlog of the start in 10 s, and six in 35 s. That scale was not run before these changes.
`ZgcHeap` lowers the nodes' resident memory at the reference load from 17 to 13 GiB.

Recovery was measured only on 8 cores that other work shared, once per cell:

| | The defaults | The rejected G1 options, on a quieter machine |
|---|---|---|
| 60 s at six times `--scale 0.8`, of which 30 to 60% was served | Normal within 10 s; no failure | Within 5 s; no failure |
| Kill and restart among three nodes at `--scale 0.7` | **Not shown.** Commits took 4 s before the kill, and 6 s at the end; three requests failed | The worst 5 s had a query p99 of 88; one request failed |

## A second attempt

**Nothing was adopted, and [the bug](bugs/cold-start-at-five-times-load.md) stays open.** Two changes were built on `c57525a3`, and measured only together:

- **Slots.** A commit loses its slot at its first wait, so a backlog parses and encodes in the JVM's run queue, ahead of queries. It took a slot again in each read of its body and after its attempt had opened, before any new commit.
- **Locks.** A thread dump at seven times the load had 157 commits blocked on the monitor of the sequencer's `Admission`: another [convoy](bugs/lock-convoys.md). That and nine more locks of the commit path became `BargingLock` or atomic.

One run per row, in this order on two new machines, with the command above and intervals of 5 s. Scales 6 and 7 had `--request-timeout 15s`. All but the seventh row ran beside a profiler, thread dumps or scheduler statistics. No answer was wrong.

| Machine; scale | Build | Failed in the warm-up; after it | Query | Commit | Node cores | Stolen cores |
|---|---|--:|--:|--:|--:|--:|
| A; 5 | `50c29588`; **void**, see below | 16,708; 13,140 | 101 / timeout | 368 / 3,787 | 15.3 | 1 to 3 |
| A; 7 | The same; **void** | 19,168; 67,705 | Timeout | 1,871 / 18,711 | 16.6 | 0 |
| A; 7 | The same, with G1 and compact headers | 28,044; 2,450 | 162 / timeout | 824 / 4,133 | 18.8 | 0 |
| A; 5 | `50c29588` | 0; 0 | 1.3 / 15 | 102 / 201 | 15.6 | 0 |
| B; 5 | Slots and locks | 5,639; 0 | 16 / 2,187 | 339 / 3,744 | 18.9 | 0 to 2 |
| B; 6 | The same | 17,912; 19,887 | 1,116 / timeout | 6,078 / 16,531 | 17.6 | 2 to 6 |
| B; 6 | The same, with compact headers and a spike tolerance of 1 | 10,456; 4,601 | 202 / timeout | 6,148 / 15,655 | 18.7 | 0 to 3 |
| B; 6 | Slots and locks, with compact headers and 8 GiB of headroom | 17,081; 15,731 | 936 / timeout | 5,120 / 16,589 | 17.2 | 2 to 4 |

The changes did not prevent the collapse, and no two rows isolate a gain or a loss. The fourth row was normal after 15 s; the fifth still had a query p99 of 34 ms from 35 to 40 s.

- In the void runs one node apparently died during `jcmd Thread.dump_to_file`: its dump was cut off, the nodes' resident memory fell by 7 and 14 GiB, and pushes were dropped. Both used ZGC. No crash log was read.
- At six times the load, one node's heap reached 12 to 14 GiB, its young collections took 2 to 4 s, and it logged up to 817 allocation stalls. In the sixth row that was the sequencer's node; the other stayed near 5 GiB. A major collection then left 4 GiB.
- In the seventh row the sequencer lost its epoch without an injected fault.
- With the new locks, threads of both nodes waited about 8 s in all at monitors during 20 s, counting waits above 5 ms. So monitors are not what sustains the backlog.
- G1 paused for 46 to 52 ms at the median at seven times the load, and took as many cores as ZGC.
- *Wrong guess:* that the idle cores of the first interval show a blocking start. That sample includes the generator's start delay of about 2 s.

Eight times the load, recovery from an overload, and a restart under load were not run on 32 cores.

## Remaining

- Five times the load needs about 23 cores when healthy. Even in a collapse this kernel leaves 2 to 7 idle, so a few stolen ones make it a plain overload.
- Above 40 open intents, writers [store their own data packs](embedded-files.md), so a backlog costs more PUTs.
- The sequencer's PUTs run on virtual threads, behind its node's queries. On saturated cores the serial section was idle for 80% of the time while commits took seconds.
- Concurrent misses of one metadata node are fetched separately.
- Outside the collector the profile is flat: no method of ours has more than 2%.
- The next step is a profile of the objects that the sequencer's node promotes under a backlog. Two nodes allocate about 4 GB/s at five times the load, and no site has more than 6% of it.
