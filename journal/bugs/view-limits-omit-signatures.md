# The bound on a dataset's views did not count their signatures

- Status: fixed
- Ids: none
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** Views with a star over wide tables could exceed the 8 Mi that [bound a dataset's listing](large-views-exhaust-heap.md).

**Cause.** `ViewLimits` counted only texts, and a signature lists every column of such a table.

**Fix.** Signatures have their own total of 16 MiB for each dataset, checked for a view whose signature has at least 16 KiB.

**Failed attempt.** The first fix counted a signature toward the 8 Mi of the texts. That refused views that 0.3.0 accepted, such as a short one with a star beside long ones.

**Tests.** `StoredSizeTest.countsTheColumnsThatViewsRecord` and `limitsTextsWithoutTheColumnsThatViewsRecord`. The latter fails with the first fix.

**Cost.** Creating a view over about 1,000 columns lists its dataset. A dataset holds about 250 views with a star over 2,000 columns with names of 20 characters, which 0.3.0 did not limit.
