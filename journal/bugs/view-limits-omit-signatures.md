# The bound on a dataset's views did not count their signatures

- Status: fixed
- Ids: none
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** Views with a star over wide tables could exceed the 8 Mi that [bound a dataset's listing](large-views-exhaust-heap.md).

**Cause.** `ViewLimits` counted only texts, and a signature lists every column of such a table.

**Fix.** The serialized signature counts toward the dataset's total, and toward the 16 Ki from which a view is counted.

**Test.** `StoredSizeTest.countsTheColumnsThatViewsRecord`.

**Cost.** Creating a view over about 1,000 columns lists its dataset. Not measured.
