# A binary COPY of text with a zero byte was stored as another type

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** A session described a text column, another one created it again as `bigint`, and the first one's `abc\0efgh` was stored as 7017280022749013864.

**Cause.** A [fix of false refusals](binary-copy-stays-refused.md) took a zero byte as proof that the client had not encoded text. psycopg 3 sends such text.

**Fix.** That rule is removed. Only a length that the described type cannot have is such a proof.

**Cost.** After a description of text, the COPY of another type is refused again until the session describes the table anew.

**Test.** `ConcurrentCopyTest.keepsTheDescriptionOfTextForAValueWithAZeroByte` failed without the fix. It replaces the case of `ignoresADescriptionThatTheValuesContradict` that asserted the rule.
