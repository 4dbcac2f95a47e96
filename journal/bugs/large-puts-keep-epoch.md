# A sequencer whose large PUTs fail keeps its epoch

- Status: open
- Ids: K37
- Rank: 2
- Found by: reading the fix of [hanging PUTs](hanging-puts-keep-epoch.md)

## Symptom

If the sequencer's path to the store passes 16 KiB but no larger PUT, its first larger pack stops all commits, although a standby could write it.

## Cause

`StoreProbe` writes 16 KiB, so the sequencer reports a working store.

## Possible fix

The sequencer would probe with the size of its stalled PUT, and tell the standby to prove the same size. A larger probe on the sequencer alone would depose each node in turn while the store is slow for all.
Probes of many megabytes also compete with a pack that is merely slow. It has not been tried.

## Test

`UnreachableSequencerTest.replacesSequencerWhoseLargePutsAloneFail`, which is expected to fail.
