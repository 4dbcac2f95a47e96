# A conflict check of more than 2 s starves under continuous writes

- Status: open
- Ids: none; release 0.3.0 has it
- Rank: 3
- Found by: a fixer (a model), testing [the groups of conditions](conflict-check-hangs-on-many-functions.md)

**Symptom.** A transaction ran 600 `UPDATE ... WHERE abs(v) = ...` on 100,000 rows, while another client upserted five unrelated rows a second. `COMMIT` gave no answer in 70 s on four shared cores. With 100 statements it took 3 s.
By the code, it ends with `OVERLOADED` after 12 checks, and applies nothing.

**Cause.** `Reservations` defers other writers for at most 2 s. Metadata cannot decide such conditions, so each later commit needs another check of all of them.

**Attempts.** Groups made the check linear, but each takes two statements and a scan. Longer reservations would let one transaction stop a table's ingest for as long.
Untried: render the conditions without subqueries, so that hundreds fit one statement.

**Test.** `ReservationsTest.coversOneWholeConflictCheckOfThreeSeconds` is expected to fail. It shows the cause on a simulated clock.
