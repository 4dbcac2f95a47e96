# `lockstep commit` without a base replaces a concurrent commit

- Ids: N1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

A job read n=100, another committed 101, and the first then ran `--upsert`, `--overwrite` or `--delete`. It exited with 0, and the 101 was gone.

## Cause

`CommitOptions` sent `"latest"` by default, which claims that nothing was read.

## Fix

These three operations are a usage error without `--base-version`, which now accepts `latest`. The CLI checks it, so that no file is uploaded in vain. Appends, imports, restores and SQL keep their default: they read nothing, or the node tracks their reads.

## Failed attempts

None.

## Cost

Scripts with these operations must add the option. With `latest` their fingerprints are unchanged.

## Tests

`ClientCommandsTest.requiresABaseVersionToReplaceOrDeleteRows` failed without the fix. `known_cli_commit_loses_update.py` holds.
