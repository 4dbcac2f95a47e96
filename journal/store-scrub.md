# Scrubbing the bundled store

## Problem

A member found a bad copy only when it served or copied it. An object that nobody reads could lose its three copies one after another.

## Options

- *Read every object through a coordinator.* A read stops at the first intact copy, so it leaves the others unchecked.
- *Compare digests between members.* Block checksums are already replicated with each version, so this adds traffic and finds nothing more.
- *Each member verifies its own disk,* and fetches a bad object as after a failed read. Chosen; the others were not built.

## Design

One thread reads 8 MiB/s, and an object counts as at least 64 KiB, so there are at most 128 seeks a second. By calculation, a pass takes 36 hours per TiB, or 22 hours per
10 million small objects. The next starts a day after its end. The cursor is stored after every 64 MiB, because restarts would otherwise keep a pass from its last keys.
A single member has no second copy, and only reports the damage. The effect on request latency was not measured.

## A wrong guess

Repair was assumed to work for all sizes. Objects of up to 16 KiB are in RocksDB, which reports a flipped bit as an error of its own ("Blob CRC mismatch"), and the check
threw it instead of repairing. `ScrubberTest.repairsObjectThatNobodyReads` covers both sizes. Damage to the registers in the index still needs an empty directory.
