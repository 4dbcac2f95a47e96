# Tokens in a log in the object store

## Problem

Tokens were catalog entries. An old catalog disk [revived revoked ones](bugs/old-catalog-revives-token.md), and a restore lost all.
The replacement had to keep three properties: authentication from memory, revocation within milliseconds, and cached reads during a store outage.
Row policies, token issuers and backups should be able to use it later.

## Options

Only the last was built. The other figures are calculated, for 10,000 tokens of about 170 bytes.

| Option | Why not |
|---|---|
| Keep the catalog, and add a backup object per change, as for tags | Each change writes up to 1.7 MB; creating 10,000 tokens writes 8.5 GB. A backup that lags its catalog write leaves the bug open. |
| A tree in the root manifest | A revocation would wait in the sequencer's queue, and fail during a failover or an overload, which is when one revokes a flooding token. `--accept-data-loss` would undo revocations with commits. Every node would have to follow the root. |
| One object per token, and one per revocation | No contention, but no order: a backup has no consistent cut, and a policy cannot be replaced conditionally. A SCRAM login tries all tokens, which costs 10,000 GETs per node. |
| A numbered log that nodes poll | A store outage would end all authentication after 30 s, and revocation would take a poll interval. |
| **A numbered log, with its last entry copied to the catalog** | Chosen. |

## Design

The conditional PUT of entry N+1 is the commit point, and validates what the writer read at N, so `MAX_TOKENS` is now exact.
The writer then advances the catalog's pointer, and only then answers. Followers apply the pointer's copy without a store request.
A node combines its concurrent changes into one entry.

| Hazard | Handling |
|---|---|
| The pointer is rolled back | That needs a new catalog connection, after which a node lists the log before it counts its state as confirmed. |
| The writer dies between the PUT and the pointer | A listing, a later change and a starting node each advance the pointer before they reveal the entry. |
| A paused writer reuses a deleted number | Entries are never deleted. One costs about 200 bytes. Snapshots bound a start to 128 GETs. |
| The store loses an entry | A gap, or a pointer beyond the log, refuses all issued tokens. The admin token still works. |
| A crash during the upgrade | Entry 1 imports the catalog's tokens and exists even without any, so the import happens once. It waits for the first root of format 3, which locks out earlier releases. The catalog's entries are deleted afterwards. |
| A node is configured with a copy of the store | It appends only if the catalog or the sequencer confirms its endpoints. |

## Measurements

A local cluster of two nodes with the store profile `s3`, on three cores of a loaded machine. Each of two runs started with the previous release,
upgraded its directory, and finally restored the catalog. The token list was equal across the upgrade, and no revoked token returned.

| | In the catalog | In the log |
|---|---|---|
| Median time of a revocation, ms | 17; 13 | 79; 101 with the delay below |
| Of 100 revoked tokens, accepted by the other node right after the answer | 7; 14 | 43; 0 with the delay |
| Creations per second, 8 clients of one node | 331; 333 | 64; 55 |
| The same, spread over two nodes | 357; 277 | 37; 35 |

The old cache made every request after a notification wait for a catalog read. Following in the background takes that off the query path, but a request
then often overtook the notification. So the revoking request waits 25 ms before it answers. That is a convenience; the bound remains 30 s.
Nodes that write at once lose PUTs to each other. If that rate ever matters, forward changes to one node.

## A regression that the first design had

Durable tokens are also in every copy of the prefix. Opening an old copy would have revived the tokens revoked since, where it used to lose all.
So the log records the store's addresses, and a catalog without a pointer disables the tokens of a log that it finds elsewhere.

That missed a copy that is written back to the original's address, which is the usual end of a lost bucket:

| Option | Result |
|---|---|
| Disable tokens after every catalog restore | Safe, but a lost catalog would lock out every client. |
| Record the modification time of the first entry | Misses a sync over the original, which leaves unchanged objects alone. |
| Keep the last sequence number outside the prefix | Nodes may have no rights there, and the prefix may be the whole bucket. |
| **Record the time of a sentinel object, which each revocation replaces** | Chosen. A copy from before a revocation must write its sentinel again. Times are only compared for equality. A revocation costs three more requests. |

A snapshot of the store's own disks keeps the times. With the catalog lost too, that is a rollback of every disk, which no design can detect.
A node that dies between a revocation's entry and its delete leaves the old sentinel, until [a later request deletes it](bugs/failed-delete-revives-token.md).
