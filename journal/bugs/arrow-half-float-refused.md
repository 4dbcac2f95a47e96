# An Arrow file with half-precision floats was refused as invalid

- Status: fixed
- Ids: none
- Rank: 3
- Found by: the author (a model), loading every Arrow type from pyarrow

**Symptom.** A `float16` column gave "not a valid Arrow stream", even if it was ignored.

**Cause.** Arrow's type validation does not know `Float2Vector`.

**Fix.** Such a vector gets only the validation of its buffers, like a nested one.

**Failed attempts.** None.

**Cost.** None.

**Test.** `MalformedArrowTest.readsHalfPrecisionFloats`.
