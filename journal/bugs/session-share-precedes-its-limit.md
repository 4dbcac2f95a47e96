# Beside other tenants, a session never reaches its limit of prepared statements

- Status: open
- Rank: 3
- Found by: the developers, in `lockstep chaos --duration 15m --seed 58`

**Symptom.** The fault `many-prepared-statements` waited five minutes for `54000`, so the run failed. Its other 18 checks had no violation.

**Cause.** Since `e8054efe`, a tenant's sessions leave a third of their memory to other active tenants. On a 1 GiB node, one session got `54000` after 2,199 statements of 61 KB when alone, and `53000` after 1,466 beside another token.
That error says to retry later and names a quarter of the heap, but a retry fails for as long as another tenant is active, which in a chaos run is always.

**Why it is not fixed.** It was found too late to test a change, and the check was left as strict as it was. One option is `54000` for a session that alone exceeds its tenant's share, since only deallocating helps.

**Test.** `lockstep chaos --faults many-prepared-statements`, which CI does not run. There is no expected failure yet.
