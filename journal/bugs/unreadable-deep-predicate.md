# A delete with a very deep predicate made its table unreadable

- Status: fixed, in no release
- Found by: `ViewArchiveTest`, whose archiver nested one condition more at each conflict

**Symptom.** Every read of the table failed with "too many levels of nesting".

**Cause.** The sequencer had [stopped decoding entries](../byte-manifests.md). Its parser had been the only check of the depth of a predicate that did not come from SQL.

**Fix.** The one encoder of filters refuses what no reader could parse, so the commit fails on its writer.

**Test.** `FilterProtosTest`
