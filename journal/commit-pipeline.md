# A pipeline across datasets and packs

## Problem

The serial thread needed [600 µs of wall time per commit](commit-rate-limit.md), half of it applying changes or waiting for a worker.
[The window](commit-window.md) held one commit per dataset, and every seal, discard and undecided conflict check drained it.

## Options

| Option | Verdict |
|---|---|
| One manifest for several commits to a table | Not built. Every version must pin its own manifests. |
| Write manifests before the commit has a version | Not built. Entry ids contain the version, and references contain the pack and checksums of those ids. |
| Chains per dataset, drained at each seal | Not built. By estimate, the workers would idle for half of a 17 ms batch, during its last compaction and its seal. |
| Apply first, and check conflicts when the commit finishes | Not built. Each undecided commit would invalidate the rest of its dataset's chain. |
| **Chains per dataset that cross packs, with the conflict check on the worker** | Chosen |

The serial thread assigns a version and a pack, in arrival order. Four workers take the oldest commit whose predecessors in its datasets have a result. A worker checks its reads against the write log and those predecessors,
and builds on their relation trees. The serial thread then writes the roots in order, and seals a pack while the workers already write the next.

**The speculation is validated by value.** A commit can still fail when it finishes, because a ledger node is not cached. So each commit compares the datasets that it started from with those of the latest root, and is applied again if they differ.
That includes a refusal, which the lost predecessor may have caused. No commit starts until the window is empty again; otherwise a busy dataset would stay stale forever.

An undecided commit now uses a version, which stays empty if a later commit succeeds.
