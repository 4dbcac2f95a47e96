# The PostgreSQL port printed a subnormal float with other digits

- Status: fixed
- Rank: 3
- Found by: the comparison with PostgreSQL, `bin/test-postgresql --seed 31001 --rounds 8`

**Symptom.** A `real` that PostgreSQL prints as `1e-44` was printed as `9.8e-45`. Both texts are the same number.

**Cause.** Java prints at least two digits.

**Fix.** A subnormal number gets one digit if that identifies it.

**Failed attempts and cost.** None.

**Test.** `TextEncoderTest`.
