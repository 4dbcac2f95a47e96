# An Arrow buffer that was too short for its rows loaded as zeros

- Status: fixed
- Ids: outside-6
- Rank: 3
- Found by: an independent tester (a model), testing the assumptions about other systems and formats

**Symptom.** A batch of five integers with a data buffer of 8 bytes stored one value and four zeros.

**Cause.** Arrow's loader grows each vector to the count that its parent needs, before the validation runs. Short validity buffers and child vectors gave NULLs in the same way.

**Fix.** `CheckedStreamReader` compares each buffer with its field node before the load, and each field node with the loaded vector afterwards. Dictionaries are checked too.

**Failed attempts.** None.

**Cost.** A few comparisons for each buffer; not measured.

**Test.** `MalformedArrowTest`.
