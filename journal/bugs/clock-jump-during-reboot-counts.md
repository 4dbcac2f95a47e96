# A short clock jump during a reboot counts toward a TTL

- Status: open
- Ids: the rest of known-4
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** If the only machine's clock jumps ahead by up to 15 minutes during a reboot, rows expire that much early. Each such reboot adds its jump.

**Cause.** No monotonic clock spans two boots, so `ConfirmedClock` takes a short gap in wall time for downtime.

**Why it is not fixed.** The jump and the downtime give the same readings of every clock. So no rule on that machine can count one and not the other.

**Failed attempt.** `ConfirmedClock` counted only the uptime of the new boot. The test below then passed, but each reboot of ten minutes delayed all later expiry by another ten, and `accumulatesNoDelayOverShortReboots` and two other tests failed. It was reverted.

**Test.** `ConfirmedClockTest.acceptsNoShortJumpDuringAReboot` is expected to fail.
