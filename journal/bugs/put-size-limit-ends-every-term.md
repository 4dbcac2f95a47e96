# A limit on the PUT size of all nodes ends each term that writes a larger pack

- Status: fixed, except for [merged outcomes](outcomes-exceed-put-size-limit.md)
- Ids: the remainder of history-3
- Rank: 2
- Found by: the developers, while fixing [large PUTs that fail on one node](large-puts-keep-epoch.md)

## Symptom

If the store or a proxy refused every node's large PUTs, as with 413, concurrent commits kept failing although each would fit alone. Their clients resent together, which formed the next large pack.
A single commit that was too large ended every term for as long as its client resent it.

## Cause

A permanent error of a pack's PUT ends the term, and the next term formed its batches by the same rule. A resignation does not help, because every standby has the same limit.

## Fix

The refused pack still ends its term: later packs build on it, and only the next term's adoption knows whether it was stored. The node remembers its size (`PackSizeLimit`).
If a probe of that size is refused again after the next term's first pack, each commit gets its own pack for 5 minutes.

A commit that is larger than any accepted probe is then preceded by a probe of its size. If that is refused, the commit gets `LIMIT_EXCEEDED` before it has a version, and the term continues.
Sealing adds bytes that this check lacks, so a commit just below the limit ends one term, and is then probed with the size of its refused pack.

With three real nodes behind a proxy that refused more than 1 MiB, 16 writers of 0.5 MB each had 304 commits in 40 s, no error and no pause above 1.9 s (one run).

## Failed attempts

None. Rejected on paper: continuing the term, which needs a rollback of the outcomes, the write log and the conflict index; and smaller batches, whose size is known only after sealing.

## Bugs in the fix

Found by: an independent tester (a model), testing the fixes of the core.

- **A short denial of all writes counted as a size limit** (aops-2, rank 2). A one-byte row got a final `LIMIT_EXCEEDED`, and the Kafka sink sent valid records to its dead-letter topic. A size now counts as refused only if it is refused before and after an accepted PUT of one byte.
- **A node with a limit of its own kept the role** (aops-1, rank 3). It now reports the refused size as a failing PUT, so a standby that can store it takes over after about 4 s. Large commits are still refused during those seconds.

## Cost

Nothing without such a refusal. After one, each commit costs four PUTs, at most 16 are in flight, and a probe stalls the others for one PUT. Each node ends one term in 5 minutes while the limit lasts.
Compactions whose files exceed the limit still fail, so the operator has to raise it.

## Tests

`PutSizeLimitTest`. It replaces an expected failure of `UnreachableSequencerTest`, which required that even the first refusal keeps the term, and lifted the limit before the commit ended.
