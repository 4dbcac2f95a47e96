# A short clock jump during a reboot counts toward a TTL

- Status: open
- Ids: the rest of known-4
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** If the only machine's clock jumps ahead by up to 15 minutes during a reboot, rows expire that much early. Each such reboot adds its jump.

**Cause.** No monotonic clock spans two boots, so `ConfirmedClock` takes a short gap in wall time for downtime.

**Why it is not fixed.** The jump and the downtime give the same readings of every clock. Counting neither would delay expiry by the length of every ordinary reboot, which `accumulatesNoDelayOverShortReboots` forbids. That rule was not built.

**Test.** `ConfirmedClockTest.acceptsNoShortJumpDuringAReboot` is expected to fail.
