# A reader in UTC got a view's cast of text in its creator's zone

- Status: fixed
- Ids: retest-answers-3
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** A session in Tokyo created a view with `'2026-03-02'::text::timestamptz`. A session in UTC got 15 instead of 5. No release had this bug.

**Cause.** Only templates left that cast to the reader, and such sessions had begun to read [the stored SQL](view-zone-differs-over-http.md).

**Fix.** The stored SQL leaves it to the reader too.

**Test.** `ViewTemplateTest.parsesATextConstantInUtcIfAnotherZoneCreatedTheView`.

**Cost.** None known.
