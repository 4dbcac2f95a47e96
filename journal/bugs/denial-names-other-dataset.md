# A denied revert or publication named an unreadable dataset

- Status: fixed before its release
- Finder: an independent tester (a model)

**Symptom.** A token with rights to one dataset sent `REVERT VERSION n` for each version. Each `PERMISSION_DENIED` named a dataset that the version had changed. `PUBLISH BRANCH` did the same. No row or table name was revealed.

**Cause.** The message of a rights check names its dataset, which elsewhere comes from the request.

**Fix.** Unless the token reads every dataset, these denials name only the version or the branch.

**Test.** `RevertTest.namesNoUnreadableDatasetInADenial`
