# A table that refused large deletes got no substitute compactor

- Status: fixed
- Ids: retest-outages-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** Its compactor could read the store but not write to it. Large deletes were refused for good at 16 MiB of conditions, beside an idle maintenance node.

**Cause.** The throttle has two limits, and [the check for stalled tables](failed-compactor-keeps-dataset.md) watched only the number of entries.

**Fix.** It watches whichever is nearer to its limit. Cleanup and scheduled backups still move only if a probe fails; they refuse no write.

**Test.** `CompactionSchedulerTest.takesOverATableWhoseDeleteConditionsDoNotShrink`.

**Cost.** A substitute reads the pending deletes of its changed datasets. Not measured.
