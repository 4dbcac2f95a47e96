# A jump of the only clock expires rows early

**Symptom.** Nodes, store and catalog share one machine, whose clock jumps a year ahead. A new row with a TTL of one day expired after half a day, or at once if the node restarted.

**Cause.** [The slowest known clock](wrong-clock-expires-rows-early.md) is then wrong too. The cutoff followed it at twice the monotonic rate, and a new process starts from the wall clock.

**Fix.** The cutoff gains at most 0.1% on the monotonic clock, which is 86 s a day.

**Cost.** A clock that was behind when the node started, or a suspended machine, looks like a jump once it is corrected. Expiry is then late by that time until the node restarts. The node logs a warning from five minutes on.

**Still open.** A node that starts while the only clock is ahead expires rows at once. No monotonic clock survives a reboot, so this cannot be told from downtime.
A stored bound that counts only uptime was not built: every downtime would add to the delay of all later expiry, and users rely on a TTL for erasure too.
A restore brings the rows back within the retention period.

**Tests.** `TtlTest.expiresNothingEarlyAfterTheOnlyClockJumps` and `ExpiryClockTest`. `TtlTest.expiresNothingEarlyAfterARestartWithTheOnlyClockAhead` is expected to fail.
