# The busiest dataset starves under overload

**Symptom.** With 4,000 commits/s offered to 600 datasets, the busiest one fell from 180 commits/s to below 1 for 12 s at a time. Its commits were refused for a backlog above 2,048 entries.

**Cause,** from the code and a test; the waits were not timed. Each maintenance node ran 16 rounds at a time, in arrival order. A saturated node therefore gave each of its 300 datasets one round per cycle,
and the busiest reaches the limit in about 10 s.

**Fix.** A dataset whose table gained 128 entries within 5 s of a round, or 512 in any time, uses separate permits for two minutes. The overload was not repeated with the fix.

**Test.** `CompactionSchedulerTest.compactsBusyDatasetWhileOtherDatasetsHoldAllPermits`.
