# A jump of the only clock expires rows early

**Symptom.** Nodes, store and catalog share one machine, whose clock jumps a year ahead. A new row with a TTL of one day expired after half a day, or at once if the node restarted.

**Cause.** [The slowest known clock](wrong-clock-expires-rows-early.md) is then wrong too. The cutoff followed it at twice the monotonic rate, and a new process started from the wall clock.

**Fix.** In a process, the cutoff gains at most 0.1% on the monotonic clock, which is 86 s a day.
Across processes, the catalog entry `/confirmed-time` caps it. That entry is written once a minute, with the wall time, the kernel's boot id and the monotonic time.

| Gap since the entry | It counts |
|---|---|
| Within one boot | By the monotonic clock, which processes share |
| Up to 15 minutes | By the wall clock, so ordinary reboots add no delay |
| Longer | Only if a live node with another boot id or AWS takes part in the slowest clock, or the node's `--confirmed-time` is within 15 minutes of its clock |

An unconfirmed gap stays subtracted after further restarts, and a warning names the option. The option is a time, not a switch, so it is harmless if it stays in a configuration file.

| Option not built | Why not |
|---|---|
| Measure the gap from the latest version | The first commit under the wrong clock hides the gap from the next restart. |
| Count only uptime | Every restart would add to the delay, and users rely on a TTL for erasure too. |
| Let a client's clock, the catalog's or that of a store endpoint confirm | Each can be a container on the same machine, whatever its address. |
| Let `SET TTL` confirm | A migration script that runs at each start would confirm a wrong clock. |

We first left restarts open, because no monotonic clock survives a reboot. That made the gap ambiguous, which is no reason to count it.

**Cost.** After a longer shutdown or suspension of the only machine with nodes, expiry is late by that time until an admin confirms the clock. Without Linux's boot id, this holds for any longer downtime of all nodes.
A clock that was behind at the start delays expiry until the node restarts. Each maintenance node reads the entry every 10 s.

**Limits.** Rows can expire up to 15 minutes early for each reboot during which the clock jumps. Virtual machines count as separate clocks, even on one host.
A catalog without the entry, and without [a copy in the store](restore-and-restarts-expire-rows-early.md), starts from the latest version's time, or from the clock if no table has a TTL.

**Tests.** `TtlTest.expiresNothingEarlyAfterTheOnlyClockJumps`, `expiresNothingEarlyAfterARestartWithTheOnlyClockAhead` and `startsFromTheLatestVersionUntilTheClockIsConfirmed`, `ExpiryClockTest` and `ConfirmedClockTest`.
