# A transaction on a stale version lost its update

**Symptom.** With `max_staleness`, `BEGIN; UPDATE ...; COMMIT` on a node without the catalog updated no row and succeeded, although the row had been acknowledged before. No release had the fault.

**Cause.** The design relied on the commit's conflict check. A write that matches no row has no commit.

**Fix.** A transaction that reads a stale version refuses every write with `UNAVAILABLE`. Python's `run_transaction` never starts from one.

**Test.** `StaleSessionTest`.
