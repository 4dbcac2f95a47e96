# A sequencer whose large PUTs fail keeps its epoch

- Status: fixed
- Ids: K37
- Rank: 2
- Found by: reading the fix of [hanging PUTs](hanging-puts-keep-epoch.md)

## Symptom

If the sequencer's path to the store passed 16 KiB but no larger PUT, its first larger pack stopped all commits, although a standby could write it.

## Cause

`StoreProbe` writes 16 KiB, so the sequencer reported a working store.

## Fix

The sequencer's vote carries the size of its largest PUT that has failed and is being retried. A standby writes as many bytes, and takes over if the sequencer's PUT is still failing 3 s later (`PutComparison`).
Each such takeover needs a real failure on one node and a real success on another, so a store that is slow or down for all moves nothing.

## Failed attempts

None. Rejected on paper: larger probes on the sequencer, which compete with a pack that is merely slow, and need more time than a vote has.

## Cost

The comparison waits until the store client gives up. With real processes, whose PUTs above 32 KiB hung, the commit succeeded after 35 s (one run). The standby's object stays until the next orphan scan.
An error that is not retryable, such as a proxy's 413, ends the term at once, and is not compared.

## Tests

`UnreachableSequencerTest.replacesSequencerWhoseLargePutsAloneFail` was an expected failure. It now keeps the fault until the commit has succeeded. `keepsSequencerWhileLargePutsOfAllNodesFail` is its control.
`PutComparisonTest` covers the 3 s of confirmation.
