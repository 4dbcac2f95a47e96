# A short clock jump during a reboot counts toward a TTL

- Status: open
- Ids: the rest of known-4
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** If the only machine's clock jumps ahead by up to 15 minutes during a reboot, rows expire that much early. Each such reboot adds its jump.

**Cause.** No monotonic clock spans two boots, so `ConfirmedClock` takes a short gap in wall time for downtime.

**Why it is not fixed.** No fix is possible. These histories give the same readings of every clock, including that of a store on the machine:

1. The machine is down for 14 minutes.
2. It restarts at once, and its clock jumps ahead by 14 minutes.

After N such reboots, N × 14 minutes have passed in the first, and none in the second. A row with that TTL must expire in the first, because only a shutdown over 15 minutes may delay it (TL4, TL5), and must stay in the second (TL2).

**Failed attempt.** `ConfirmedClock` counted only the uptime of the new boot. The test below then passed, but each reboot of ten minutes delayed all later expiry by another ten, and `accumulatesNoDelayOverShortReboots` and two other tests failed. It was reverted.

A bounded lag, which holds back the first 15 minutes of all gaps, would not accumulate. But it only moves the limit: the second such jump counts again, and a TTL of a minute would be late for good after one ordinary reboot. It was not built.

**Test.** `ConfirmedClockTest.acceptsNoShortJumpDuringAReboot` is expected to fail.
