# Failed commits fill a pack, and the sequencer stops

**Symptom.** After several concurrent commits had failed, the sequencer answered no commit for the rest of its term. Nothing was lost. No release had the bug.

**Cause.** In [the pipeline](../commit-pipeline.md), a failed commit leaves a gap in the pack if a later one has already written to it. A commit that misses the cache, or goes back to its writer for validation,
adds nothing to the batch. At 1 MiB of gaps the batch was therefore full, so nothing more was decided, and empty, so it was never sealed. Attached files count, so a few commits were enough.
A batch that only discarded attempts also kept its full pack.

**Fix.** The pack starts again when the window is empty and the batch has no outcome. Sealing it would have worked too, but uploads a megabyte of zeros.

**Test.** `FailedCommitsTest`.
