# The rows since a cached aggregate were read from deleted files

Found before any release.

**Symptom.** On an overloaded machine with a retention period of 20 s, one aggregate of the last minutes failed with `DATA_CORRUPTED`: a pack did not exist. No answer was wrong.

**Cause.** A [cached period](../resident-views.md) may be 90 s old. The scan of the commits since was an ordinary resident scan, which falls back to its files when its rows are gone, probably here because the statement's version was over 3 s old.
Those files had been compacted before that version, so its lease did not protect them. The author had seen this, and guessed that it needed two rare events; it took 100 s.

**Fix.** `RetainedScan` retains its runs when it opens, and never reads files. If it cannot, the files are read only if the statement's version still has all of them, and otherwise the aggregate is computed anew.

**Test.** `ResidentPolicyTest.readsAddedRowsFromFilesOnlyWhileTheirVersionHasThem`.
