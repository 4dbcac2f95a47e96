# A client that stopped reading held its memory and its statement for ever

- Ids: containment-5
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment: rights, crashes and hangs

## Symptom

A timeout, a cancel and a revocation had no effect on a response whose client was paused, on either port. Others got 429 for lack of memory.

## Cause

The handler was blocked in a socket write, which had no timeout.

## Fix

`WriteTimeouts` interrupts the writing virtual thread, which closes the socket. It does so 2 s after the statement is cancelled, or when one
write has blocked for the statement's timeout, at least 5 minutes. A buffered response is written in parts of 256 KiB, with 60 s for each.

## Failed attempts

None.

## Cost

A PostgreSQL client that reads nothing for 2 s after its statement was stopped loses its session. Each write costs two updates of a
concurrent set; not measured.

## Tests

`InterruptedRequestTest.releasesACancelledStreamThatItsClientDoesNotRead` and
`ActivityTest.endsTheSessionOfATimedOutQueryThatItsClientDoesNotRead` failed without the fix. Only the reproduction waits for the 60 s. It
holds.
