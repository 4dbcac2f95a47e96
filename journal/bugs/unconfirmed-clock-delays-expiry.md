# A slow or unconfirmed clock delays a TTL without bound

- Status: limit of the design
- Ids: K64
- Rank: 3
- Found by: the developers (models), in a review of what the cutoff of a TTL depends on

**Symptom.** Rows outlive their TTL by the error of the slowest clock, or by the length of a shutdown of the only machine.

**Why no fix is possible.** No row may expire early, whatever one clock does. With two clocks that differ by a year, a node sees the same whether one is behind or the other ahead. After a reboot, a shutdown of a year and a jump of a year give the same readings of every clock of the machine.
A rule that expires rows on time in the first case of each pair deletes new rows in the second. With three or more independent clocks a majority could decide, but [processes on one machine outvote the others](wrong-clock-expires-rows-early.md).

So expiry waits, the node logs a warning from five minutes on, and `--confirmed-time` ends the delay of a shutdown.

**Tests.** `ConfirmedClockTest.countsALongShutdownOnlyOnceConfirmed` and `needsNoConfirmationAfterASlowClockIsCorrected`.
