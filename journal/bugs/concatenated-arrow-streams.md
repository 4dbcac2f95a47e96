# A load drops every Arrow stream of a file but the first

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A file to which a second writer had appended an Arrow stream committed without an error, and with only the rows of the first stream.

## Cause

Arrow's reader stops at the end-of-stream marker, and nothing checked that the input ended there.

## Fix

`ArrowMessageReader` refuses data after the marker, unless the input is an Arrow file, whose footer follows it.

## Failed attempts

None.

## Cost

One more read for each stream; not measured. A stream with trailing padding is now refused too.

## Tests

`DroppedInputTest.refusesConcatenatedArrowStreams` failed without the fix. An upload to a cluster is now refused.
