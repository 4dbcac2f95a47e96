# A recursive CTE with two anchors computes with the type of the first

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing SQL on both ports

**Symptom.** On the PostgreSQL port outside UTC, a `date` anchor beside a `timestamptz` anchor shifted each recursive step by the zone's offset.

**Cause.** The recursive operand is translated for the types of the first operand. Only a growing scale was refused.

**Fix.** A column whose type differs from the first operand's is refused, unless both are integers.

**Failed attempts.** The first form also refused a table of the list that does not read itself; another tester found that. Merely skipping the check there gave what 0.3.0 gave:
DuckDB takes each union of the list for a recursion, and cut timestamps to dates. Such a union is now wrapped in a subquery.

**Cost.** Cast the first anchor. Any use of the table's name counts as a recursion, also as a column's name; that refusal is listed. A `date` anchor whose step adds an interval is now refused, as in PostgreSQL.

**Tests.** Its row in `testing/postgresql/refusals.md`, and two cases in `rewrites.sql`.
