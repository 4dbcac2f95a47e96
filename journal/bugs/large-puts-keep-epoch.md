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

## A gap in the first fix

history-3, rank 2. Found by: an independent tester (a model), testing the core.

An error that is not retryable, such as a proxy's 413, ended the term before any comparison, and the node took the next epoch at once. All writers resent together, which formed the next large pack: 20 of 480 commits succeeded, beside two healthy standbys.
After such a term the node now resigns, within the [limits of `ResignationPolicy`](external-firewall-goes-unnoticed.md#a-bug-in-the-first-fix). Without a healthy standby it takes the next epoch at once, as before.

If all nodes get the error, each resigns once per backoff, which can pause commits for 3 s, and then [gives each commit its own pack](put-size-limit-ends-every-term.md).
Retrying the PUT until a standby has compared it was rejected too, because every such error would then stall commits for seconds.

## Gaps in the second fix

Found by: an independent tester (a model), testing the fixes of the core.

- **The resigned node took the role back** (atkcore-2, rank 2). The released epoch went to a standby without a store. The resigned node and a healthy standby then raced to replace it, and the former could not resign again.
  During its backoff, a node now waits 2 s before it replaces a live sequencer. That is the cost if it is the only standby. A dead sequencer is replaced as fast as before.
  Test: `UnreachableSequencerTest.givesOtherStandbysTimeToReplaceItsFaultySuccessor`.
- **No node resigned if PUTs took over 0.5 s** (atkcore-1, rank 3). A standby now has 3 s to confirm a write. The sequencer still waits at most 1 s, and uses a later answer at its next attempt within 10 s.
  [Takeovers](slow-store-prevents-takeover.md) had the same bug. Test: `UnreachableSequencerTest.resignsToAStandbyWhoseWritesAreSlow`.

## Tests

`UnreachableSequencerTest.replacesSequencerWhoseLargePutsAloneFail` was an expected failure. It now keeps the fault until the commit has succeeded. `keepsSequencerWhileLargePutsOfAllNodesFail` is its control.
`PutComparisonTest` covers the 3 s of confirmation, and `UnreachableSequencerTest.resignsAfterAPutErrorThatIsNotRetryable` the gap.
