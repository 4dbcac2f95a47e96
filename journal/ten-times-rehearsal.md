# Ten times the load, before a thousand machines

## Question

Thirty-two cores hold about five times the reference load, and generate about 1,500 small commits a second. The sequencer ended the last run on 903 machines, and
[one-core query nodes](one-core-machines.md) now hold the reference load. So:

1. Do the sequencer, ingest and compaction hold `fleet` at ten times the load from a cold start, with default settings?
2. Can one-core nodes follow its hottest dataset? Sixty are the fewest that should carry 6,670 queries/s below half of their measured capacity.
3. How many small commits a second does one root take when nothing shares its cores?
