# A big-endian Arrow file loaded byte-swapped numbers

- Status: fixed
- Ids: outside-2
- Rank: 2
- Found by: an independent tester (a model), testing the assumptions about other systems and formats

**Symptom.** The number 1 was stored as 72057594037927936.

**Cause.** Neither Lockstep nor Arrow's Java reader looked at the schema's byte order.

**Fix.** Such a schema is refused, in a stream and in the footer of a file.

**Failed attempts.** None.

**Cost.** None.

**Test.** `MalformedArrowTest.refusesBigEndianSchema`.
