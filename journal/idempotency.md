# Idempotency outcomes

## Problem

An outcome must be published atomically with its commit and kept for 24 hours: 8.64 million keys at
100 commits/s. Nearly every lookup is for a new key and must cost no GET. A new sequencer needs the
outcomes before it can accept a commit.

## Options

Only the last one was built. The others were rejected on estimates.

| Option | Why not |
|---|---|
| One catalog entry per key | The catalog would grow with history, to gigabytes. |
| A copy-on-write B-tree on the key hash | Hashes are random, so each commit rewrites a whole path, each new key reads a leaf, and expiry touches every leaf. |
| An LSM tree with background merges | It needs a merge job, and merged runs mix ages, so expiry must rewrite them. |
| A chain of one segment per batch | A new sequencer would follow thousands of links, one GET at a time. |
| Merged segments, then runs that are never merged | Chosen. |

Each batch adds a segment, and eight segments of one level merge into one inside the same pack. At
65,536 outcomes, or after about an hour, they become a sorted run with a Bloom filter. A run expires
whole. Because runs are not merged, a new key meets about 130 filters, so they have 24 bits per key
rather than the usual 10. [Mergeable filters](outcome-filters.md) have since replaced them.

## Measurements

`OutcomeIndexTest.readsNothingForNewKeysAndLittleForOldOnes`, with batches of 250 and 2% refusals.
`-Doutcome.keys` sets the size.

| Keys | Metadata bytes written per key | GETs and bytes to take over, cold | GETs for 100,000 new keys |
|---|---|---|---|
| 300,000 | 126 | 19, 2.0 MB | 4 |
| 8,640,000 | 136 | 148, 26.8 MB | 194 |

An old key costs at most two GETs. Standbys refresh their filters every minute, so a takeover
normally reads only the recent segments. Batches of one commit pass through more merge levels, and
so write more bytes per key than this.

## Expiry without a wall clock

The manifest stores a clock that each sequencer advances with its own monotonic clock, from the
value that it inherited. Time without a sequencer, or after a sequencer's last pack, is not counted,
so an outcome can only be kept too long. Runs expire after 25 hours on that clock.

## Comparing transactions

Transactions of the PostgreSQL port and of both clients were first matched by key alone. A second job
with the same key, or a restart with a longer batch, was told of success and lost its rows.

| Option | Result |
|---|---|
| A key space for each token, or a check of write rights | Misses two jobs with one token, and the grown batch. Token rotation would commit twice. |
| An error for every used key | Safe, but callers treat the error as success. |
| Run the body again and compare its writes | Chosen. |

The fingerprint omits the base version and file names, which no retry reproduces. The clients run the
body on the version before the commit, which by serializability gives its tracked reads the same results.
The PostgreSQL port [does so too](bugs/postgres-retry-refused.md). A retry with other values
gets an error, never a false success.

Such fingerprints have a 16-bit tag and 48 bits of hash. The tag tells them from format-1 fingerprints,
which must still replay, without a change to the stored runs. One old key in 65,536 has the tag by
chance and gets an error instead of a replay.

The Java client reads its rows once more to hash them, and a keyed PostgreSQL transaction writes its
intent twice. Neither cost has been measured.

### Outcomes that cover the whole request

A `key#N` from a 0.1.0 client or a plain commit has a fingerprint that includes its base version. It first matched any
retry, which hid a grown batch. The base is not recorded, but it precedes the committed version, so the node hashes the
retry with each earlier base, for at most 5 s. A Java commit's fingerprint also has random file names, and never matches.

A 0.1.0 client's retry is a lookup without rows. Refusing all such lookups would fail every restarted job, and
answering `absent` would break the API. The server refuses the two cases that it can prove: the token cannot have
made the commit, or the Python client lost a race and did send other rows.

## Costs accepted

- Building a run (sorting and the filter) happens in the serial section, once in 11 minutes at 100
  commits/s. Its duration has not been measured.
- Keys are stored as 128 bits of SHA-256, and fingerprints as 64 bits. A fingerprint is compared only
  within one key.
- Maintenance commits also record outcomes, under generated keys, so that there is one code path and
  a resent submit learns whether it committed.
