# After a lost response, the CLI applies a tag or token request twice

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A proxy dropped the first response to each command.

| Command | Result |
|---|---|
| `tag delete`, while another client creates the tag again | The new tag is deleted too, so its version can expire |
| `tag delete`, `token revoke` | Exit code 1, "does not exist" |
| `tag create`, while another client commits | Exit code 1, `CONFLICT`, although the tag exists |
| `token create --admin` | Two admin tokens, of which nobody has seen the first |

## Cause

`ApiClient.sendWithRetries` repeated every request, but these are not idempotent. `tag create` without a selector resolves the latest version anew each time.

## Fix

`ApiClient.sendOnce` finds a working node with `GET /v1/status`, which may be repeated, and sends the change to it once. A failure that could have followed the change is `OUTCOME_UNKNOWN`, and names the command that shows the result.

## Failed attempts

None.

## Cost

One more request. A node that fails between the two requests fails the command.

## Tests

`CommandEffectsTest.tagDeleteKeepsTheTagThatAnotherClientCreatedAfterIt` and `tokenCreateIssuesOneTokenAfterALostResponse` failed without the fix. Their proxy now drops the response to the change, not to the first request, and they also assert the error code.
