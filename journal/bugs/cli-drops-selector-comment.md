# `lockstep sql` drops a selector comment around a statement

- Ids: clients-3
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

`/* lockstep tag='q1' */ SELECT ...` read the latest version, even if the tag did not exist.

## Cause

`SqlStatements.split` cuts a statement at its first and last token.

## Fix

The command splits with `splitWithComments`, and blanks the semicolons. A part can begin with one, and would otherwise be classified as empty.

## Failed attempts

None.

## Cost

Comments around a write are now part of its fingerprint. Such a script, repeated under its key across the upgrade, can get `IDEMPOTENCY_KEY_REUSED` in place of a replay.

## Tests

`ClientCommandsTest.keepsASelectorCommentAroundAStatement` failed without the fix. `clients_cli_drops_selector_comment.py` holds.
