# After a lost response, the CLI applies a tag or token request twice

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the operator's tools and the clients
- Known issue: If a response is lost, `lockstep tag delete` can also delete a tag that another client has since created under that name, `token create` issues a second token, and `tag create`, `tag delete` and `token revoke` can report a failure although they took effect.

## Symptom

A proxy dropped the first response to each command.

| Command | Result |
|---|---|
| `tag delete`, while another client creates the tag again | The new tag is deleted too, so its version can expire |
| `tag delete`, `token revoke` | Exit code 1, "does not exist" |
| `tag create`, while another client commits | Exit code 1, `CONFLICT`, although the tag exists |
| `token create --admin` | Two admin tokens, of which nobody has seen the first |

## Cause

`ApiClient.sendWithRetries` repeats every request, but these are not idempotent. `tag create` without a selector resolves the latest version anew each time.

## Fix

`tag create` should resolve its version first, and send that number. A deletion should name the tag's version, and count as done if a repetition finds nothing. `token create` needs an id chosen by the client, or must report an unknown outcome instead of repeating.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CommandEffectsTest.tagDeleteKeepsTheTagThatAnotherClientCreatedAfterIt` and `tokenCreateIssuesOneTokenAfterALostResponse` are expected to fail.
