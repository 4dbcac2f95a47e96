# A command did not move on from a node that failed within its response

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
A proxy cut or stalled the response of `lockstep sql`. The command exited with "cannot read the response", although it had the URL of a healthy node. It printed no partial result.

## Cause
`ApiClient` read the body after the retry loop had returned.

## Fix
It receives the body within the attempt, as the Java client does. The progress of `verify` and `gc` is still streamed.

## Failed attempts
None.

## Cost
The bytes of a response are held in memory while it is parsed; not measured.

## Tests
Both cases of `ApiClientTest.movesToTheNextNodeWhenOneFailsWithinTheBody` failed without the fix.
