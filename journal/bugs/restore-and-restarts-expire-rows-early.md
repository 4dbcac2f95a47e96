# A TTL deleted new rows after a catalog restore or restarts under a wrong clock

- Status: fixed
- Ids: known-3, known-4, K3
- Rank: 2
- Found by: an independent tester (a model), testing the known bugs

**Symptom.** On one machine, whose clock was a year ahead, `catalog restore` let a TTL of 30 days delete a new row. Two restarts, each with the clock another 14 minutes ahead, did that with a TTL of 20 minutes.

**Cause.** The [confirmed time](only-clock-expires-rows-early.md) was only in the catalog, and a new one started from a version that the wrong clock had dated. Any wall time within 15 minutes of it was accepted, even where the monotonic clock gave the exact gap.

**Fix.** While the confirmed time is over a minute behind the wall clock, the store has a copy under `confirmed-time/`, from which a new catalog starts. Within one boot, it gains at most 0.1% on the monotonic clock.

**Tests.** `ConfirmedClockTest.acceptsNoShortJumpsWithinOneBoot` and `ignoresAWrongClockAfterACatalogRestoreUntilItIsConfirmed`.

**Cost.** A short suspension or a step of the only clock delays expiry, which catches up by 86 s a day. With a right clock, nothing is stored.

**What no clock can show.** A jump of up to 15 minutes during a reboot looks like its downtime, and [counts](clock-jump-during-reboot-counts.md).
