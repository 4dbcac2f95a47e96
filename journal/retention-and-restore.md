# Retention and catalog restore

An independent check of `a850cde` found that one node's `retention` expired everyone's pins, that a restore
dropped ten acknowledged commits after one missing object, and that open intents held no version.
The options below were compared by reasoning; none was benchmarked.

## Who owns the period

| Option | Verdict |
|---|---|
| Refuse a node whose setting differs | A rolling change of the setting would be impossible. |
| Ignore the setting after creation | Whoever raises it and restarts, as the manual said, would silently keep the short period. |
| The setting only lengthens; a command sets it | Chosen. Every mistake keeps more data. |

Format 1 stored no period, but a closed generation lasted one twelfth of it, so the upgrade infers it.
A young or restored format-1 warehouse has no such generation. Assuming one hour there would repeat the
fault, so nothing expires until a setting or the command supplies a period.

Nodes derive their lease renewal from the period: every 7.5 hours at 30 days. After a shortening they
would renew too late. Renewing every few seconds regardless costs 300 nodes hundreds of quorum writes a
second. Instead each node reads one replica every 3 s, and a change restarts the period of every
retained version. Below a period of 6 s, the poll is longer than the slack.

## Interrupted upload or lost object

Both look like a pack that refers to a missing object. Always refusing would make the ordinary restore after
a crash need a flag, and operators would learn to give it. So each pack records the published version at
the time of sealing, and a tag is evidence too. Only what lies beyond that is discarded without the flag.
Format-1 packs have no such record, so any discard there needs it.

Skipping the discarded numbers would leave a gap in the version index. The log and conflict checks treat a gap as the
end of the history, so the whole log would vanish after a crash. Placeholder commits keep it consecutive.

The retained set after a restore comes from the version index. Reading all of it is too slow (720,000
entries an hour at 200 commits/s), and a backup at each rotation would not help format 1. The scan
stops at the first page of 4,096 consecutive versions. A pinned run that long hides later gaps for one period.

## Tags

A tag changes in the catalog first, because it must be ordered against expiry. The record now says whether
its backup exists. Whoever would reveal the tags, or expire versions, completes the backup first.

## Base versions

Pinning at each renewal needs the base version in the renewal request, which existing clients do not send.
The intent records it instead, and a rotation starts the new generation at the oldest one. That adds no catalog
write to a commit.

## Refusals

A refusal was answered from its intent, before a pack held it, so a catalog loss could forget it, and another request
could then commit under that key. This was first only documented, to keep the gain in [commit-latency.md](commit-latency.md).

| Option | Result |
|---|---|
| Derive the refusal again after a restore | The same request is refused again, but nothing binds the key to it. |
| One small object for each refusal | Also waits for a PUT, though not for earlier packs. Restore and cleanup would need a new kind of object. |
| Wait for the pack, as a commit does | Chosen. It removes a state of the intent and a catalog write. A refusal takes one pack PUT longer. |

At the reference load about 3% of the commits conflict, so they now set the p99. In one run on a busy machine, their median was
105 to 116 ms against 54 to 64 for all commits, and the p99 was 128 to 132 ms against 102 to 123 without them (three intervals of 5 s).
