# A revert changed lists of floats

- Status: fixed before any release
- Found by: an independent tester (a model)

**Symptom.** A table without a key had the rows `[0.0]` and `[-0.0]`. After a revert of another insert of `[-0.0]`, it had three rows, all `[0.0]`. `KEEP NEW ROWS` shared the code.

**Cause.** SQL takes the two lists for equal, and a delete by value compares their encodings. The comparison of rows told the signs apart only in scalar columns.

**Fix.** Rows are also grouped and matched by the text of their lists, and the revert's delete names every row that it writes again.

**Test.** `RevertTest.tellsTheSignsOfZerosApart` and `BranchTest.keepsTheSignOfANewZero`.
