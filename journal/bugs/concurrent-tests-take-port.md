# A test run failed on a port in use

- Status: fixed, but the cause is not confirmed
- Ids: K67
- Rank: 3
- Found by: a run of `bin/test` on a loaded machine

**Symptom.** One run failed because a server's port was taken. Its log is gone, so reading the code found two causes that fit.

**Cause.** A process reserves the ports that it chooses until it exits. The upgrade test gets its ports from `cluster up`, which exits at once, and later stops its servers for seconds, so a concurrent suite could choose those ports. Also, the search tested a port by binding it before it looked for a reservation, which could fail the start of the port's owner.

**Fix.** The upgrade test holds the reservations itself. The search binds only ports that it has reserved.

**Failed attempts.** None.

**Cost.** None.

**Test.** None forces either race.
