# A timestamp without a later commit

## Problem

The version of a time was final only once a later version was published, so a read of the current time waited for a commit. While the store or the sequencer was down, it failed after 15 s.

"No commit is in flight" is no way out. A commit gets its time before its pack is stored, so under ingest an outage always leaves packs with earlier times, which are published when it ends.

## Options

| Option | Decision |
|---|---|
| Assign times at publication | No: they are in the pack's version index, which is stored before |
| A closed time in the root entry, which voids packs with earlier times | No: readers would end the sequencer's terms, and could keep it from recovering |
| The sequencer closes times with its heartbeat | No: it cannot close past its oldest unpublished pack, which is the case that matters |
| Always record the closed time in the catalog | No: at a few commits a second, several records a second would differ from the index, and have to be kept |
| **Record it only after an empty commit has stalled for 1 s** | Chosen. An outage adds one record |

A record says that version V was still the latest at time C. Its transaction checks the root entry, so it cannot follow the next version. A timestamp selects the first version that is closed at it, or else that of the index.

## Costs

A timestamp in a version that the node has not resolved before costs one linearizable read of the catalog.
Like a tag, the record is outside `Head`. Nodes copy it to the store within 3 s of the next version. A catalog that is lost before then forgets it, and that timestamp then selects the delayed commit.

## Measurements

With the store down for 120 s, all 2,748 warm reads were answered. The 107 of the current timestamp had a p50 of 175 ms, and three in the first 4 s took 1.2 s.
