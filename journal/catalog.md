# The replicated catalog

The catalog must never lose an acknowledged write or serve a stale root, including when a member
returns with an old or empty disk. At peak it takes 200 root swaps, 5,000 intent writes and 7,000
linearizable reads a second.

## ZooKeeper, not Ratis or etcd

A prototype ran three servers of each on 8 shared CPUs, over loopback, with fsync on.

| | ZooKeeper 3.9.6 | Ratis 3.2.2 | etcd 3.4.23 |
|---|---|---|---|
| Root swaps/s under the peak mix | 196–200 | 15 | 38 |
| Their p50 / p99, ms | 3.7 / 15 | 74 / 104 | 25 / 64 |
| Write gap, leader killed, s | 1.2–1.7 | 0.9–1.5 | 0.5–1.0 |
| Write gap, leader frozen, s | 2.8–3.8 | 1.1–1.7 | 0.5–1.0 |
| Acknowledged write after an old disk returns | lost | lost | lost |

Only ZooKeeper carried the load, and it embeds in the JVM. None is safe with an old disk, so a guard
was needed whichever won.

## Reads go behind a write

After a frozen leader was deposed and resumed, `sync` followed by a read returned the old root in 5
of 5 prototype trials: the leader answers `sync` without asking a quorum. A write pipelined in front
of the read was stale in 0 of 5. Each client keeps one such barrier in flight, and a read that
arrives meanwhile waits for the next. Equal reads in one batch share one request.

## Revisions are marker znodes

A znode version restarts at 0 when the znode is created again, so a late delete of one attempt's
intent could remove the next attempt's. It also has 32 bits, and -1 means "any version"; at 100 swaps
a second it turns negative after 249 days. ZooKeeper can test nothing else in a transaction except
existence. So each write draws a random revision and creates a marker znode named after it, and
conditions test the marker. An update costs three operations instead of one. That cost was not
measured by itself.

## Reconnecting without ZooKeeper's client logic

The stock client waits two thirds of the session timeout on a frozen server and sleeps up to 1 s per
reconnection. Ours opens one handle per attempt, resumes the session with its id and password, and
leaves a server that is silent for 1.5 s.

Measured on three member processes of a local cluster, on a shared 32-core machine with a load
average of 13 to 31. A throwaway client ran nine sessions, each writing every 20 ms. The gap is the
longest interval between acknowledgements in any of them; each figure is one trial.

| | Leader killed, s | Leader frozen, s |
|---|---|---|
| First version | 2.33, 2.36, 2.31, 2.26, 2.31, 2.27 | 3.65, 3.65, 3.61, 3.61, 3.64, 3.62 |
| Noticing refused connections | 0.70, 0.80, 0.83 | 2.98, 2.97, 2.98 |
| The same, with 1,000 idle sessions in another JVM | 0.91, 1.09 | 2.98, 2.96 |
| The same, with those sessions in the writers' JVM | 4.64 | 6.81 |

No acknowledged write was missing in any trial, and none of the 1,000 sessions expired.

The first version assumed that a refused connection raises a `Disconnected` event. A new handle
starts in that state and ZooKeeper drops repeated states, so every refusal cost the full 1 s
handshake timeout. A queued request does fail at once, so each attempt now sends one. The last row
first looked like server overload, but it went away when the idle sessions moved out of the
measuring process. The frozen gap is about the 1.6 s leader timeout plus one wasted handshake with
the frozen member. The prototype's 0.75 s timeout would shorten it, but leaves little slack for
pauses on a small machine.

In three runs with one client, a sequential update took 2.9–3.2 ms at p50 and 4.9–6.6 ms at p99, and
a linearizable read 2.1–2.7 and 3.6–8.7 ms. 128 threads made 21,000–27,000 reads/s of one path, or
3,800–4,700 transactions/s that create and delete entries. That is below the 5,000 of the peak mix
and far below the prototype's 14,700 plain creates/s; markers, the busier machine and the single
client all differ, and were not separated.

## The start-up guard

The failure: A and B acknowledge a write while C is down, A dies, and B returns with an old disk. B
and C elect a leader without the write, and A later discards it.

**With a quorum of the others**, the member commits a write through them while its own server is
stopped, so a majority without it has everything that it might have forgotten. It then sets its
history aside and starts empty, which with `zookeeper.db.autocreate=false` cannot vote. From spawn
to serving took 1.9–3.9 s.

**Without one**, it asks every other guard for its last epoch and zxid, and copies the greatest
history before it votes. The prototype stopped all servers and had a coordinator push the copy. Here
each member only reads from the others, so there is no coordinator whose crash needs handling:

- It asks twice and needs equal answers. The first round shows that no leader still counts its old
  acknowledgements; only the second is sure to include what such a leader committed.
- A running member serves its files through hard links, because replaying a log can delete an empty
  one. The receiver replays the copy and checks its position before renaming it into place.
- It copies files, not a fresh snapshot. A snapshot would fix an uncommitted tail in place, which a
  later leader could not truncate.
- A history that was set aside still counts until the member has caught up. Otherwise a crash while
  rejoining plus one lost disk would look like a lost majority.
- The highest accepted epoch of any member is adopted, so forgotten promises stay binding.
- If a majority has no data, it waits. There is no flag to accept the loss, because an old root
  pointer over a newer object store is worse than `catalog restore`.
- Bootstrap is a file that is used once, not a flag, which would stay in a service definition.

The guard's port reuses ZooKeeper's SASL handshake instead of a protocol of our own.

The price is availability: with three members, one down plus one restarting is an outage, even if
the restarting disk is good. Crashes are tested by restarting from the disk as it was after each
step. Power loss with dropped writes is not tested here.

## Launcher start-up

A JDK 25 AOT cache cut `cluster status` from 1.03–1.06 s to 0.65–0.84 s (three alternating runs),
but added 4.5 s and 25 MB to each build. The launcher does not use it.

## Pauses with 1,000 sessions

On a shared 32-core machine, with three local members, writes paused for 0.9 to 1.1 s when the leader was killed and 3.0 s when it was frozen.
