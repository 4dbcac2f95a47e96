# A recursive CTE with two anchors computes with the type of the first

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing SQL on both ports

**Symptom.** On the PostgreSQL port outside UTC, a `date` anchor beside a `timestamptz` anchor shifted each recursive step by the zone's offset.

**Cause.** The recursive operand is translated for the types of the first operand. Only a growing scale was refused.

**Fix.** A column whose type differs from the first operand's is refused, unless both are integers.

**Cost.** Cast the first anchor.

**Test.** Its row in `testing/postgresql/refusals.md`.
