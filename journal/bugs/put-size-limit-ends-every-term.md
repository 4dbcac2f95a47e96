# A limit on the PUT size of all nodes ends each term that writes a larger pack

- Status: open
- Ids: the remainder of history-3
- Rank: 2
- Found by: the developers, while fixing [large PUTs that fail on one node](large-puts-keep-epoch.md)

## Symptom

If the store or a proxy refuses every node's large PUTs, as with 413, concurrent commits keep failing although each would fit alone. Their clients resend together, which forms the next large pack.
The manual states no PUT size that a store must accept.

## Cause

A permanent error of a pack's PUT ends the term, and the next term forms its batches by the same rule. A resignation does not help, because every standby has the same limit.

## Why it is open

No fix was tried. Smaller batches after such an error would help small commits, but the limit also refuses large commits and compaction. The operator has to raise it.

## Test

`UnreachableSequencerTest.keepsTheTermIfTheStoreRefusesOneCommitsPackOnAllNodes` is expected to fail. It shows the end of the term, not the repeated batches.
