# One sequencer at ten times the load

Unless stated, each figure is one run on a machine whose load average from other work was 80 to 330. Runs of one build
differed by more than most single gains, so only the large steps are known. Latencies are in ms.

## Commits that never caught up

On six machines, a few commits took up to 30 s after the sequencer was killed. **The wrong guess was that they waited for the
next epoch.** The time series showed no 503, only the hottest dataset, and 800 metadata GETs a second after the takeover.

A table's changes form a chain, with one request per link. The new sequencer had none cached and left the check to the writer, which
followed the chains of all its tables in sequence. Twenty busy tables gain links faster than that, so each round was longer than the last.

Since 75ca0792 the sequencer loads recent history itself, names only the undecided tables, and long chains are split
at versions and read concurrently. `lockstep bench --query-rate 5`, with two dedicated sequencers and two ingest nodes:

| Fault | Gap / slowest commit at f44ff2a | At 81f1fd5c, with all changes below |
|---|--:|--:|
| Sequencer killed | 1,409 / 7,029, with 1,624 GETs/s | 437 / 605, with 27 GETs/s |
| Catalog leader frozen | 3,082 / 3,504 | 2,390 / 2,603 |
| Catalog leader killed | 670 / 809 | 788 / 933 |

The write throttle also fetched uncached tables one at a time. A session waited 1 s for the frozen leader's handshake,
and now 250 ms. The leader's timeout stays at 1.6 s, because a slow `fsync` must not start an election.

## Throughput

The whole benchmark at scale 6 overloaded the machine. `SequencerLoad` sends only the change sets of scale 10 to real
sequencer, catalog and store processes, with 900 followers that discard the feed. The sequencer is sized for 8 cores.

| Step | Commits/s | p99 | Cores |
|---|--:|--:|--:|
| 3b32122c, ZGC | Collapse at 600, then 330 | | 5.0 |
| Value signatures, ZGC | Collapse at 900, then 650 | | 5.8 |
| The same build, G1 | 1,050 | 260 to 307 | 5.9 |
| feec8602: the ring buffer; also less decoding, and the new RPC transport | 1,050 | 201 to 241 | 5.0 |
| 81f1fd5c: the write log and combined intents | 1,050; about 1,500 with a backlog | 192 to 209 | 4.2 |

- **The screen fed its own queue.** The serial section compared a waiting commit with every change since its arrival, and spent 77%
  of its time there. A lazily filled cache of changes with value signatures (ce62611c) still left 45% under a backlog, in table
  lookups and manifests. The write log replaced it: every commit is added as it is applied. On separate machines it took 22%,
  before its signatures moved to the request threads.
- **The metadata cache** took 13% in LRU lists. It now reads without locks, and keeps superseded nodes as bytes in a ring buffer.
- **Intents** were one catalog transaction each, and 350 threads waited for them on separate machines. Combining them cut the
  busiest catalog member from 0.70 to 0.42 cores.
- **Fan-out.** A pack with more than 24 followers goes through one relay. Its own gain was not measured.
- **Schemas.** Ingest nodes learned 20,000 tables from their own commits, at 7,600 metadata reads a second. They now load new
  datasets in the background. The gain was not measured.
- **Wrong guess: large packs** made acknowledgements come in bursts every 0.55 s. Those were G1's pauses, with a young generation of 600 MB.
  The limit of 1 MiB stayed, without a measured gain.

On 44 separate machines b4856ded reached only about 1,000 commits/s, so its cold backlog never drained. With combined intents and
`-Xmn3g`, 240bdda3 held the load on 46, at a commit latency of 215 / 510. That misses the target p99 of 300.

## A warm standby

| Option | Result |
|---|---|
| The sequencer copies each pack to its standbys (3b32122c) | A gap of 373 at the reference load, but each standby adds a copy to the sequencer's traffic. |
| The standby follows every dataset through the relay, and runs synthetic terms at its start | Chosen. It costs 0.5 cores at scale 10. |

Without the synthetic terms, the new sequencer did 480 to 950 commits/s for 35 s and never caught up. `SequencerLoad` sends the same
shapes as the warm-up, which favors it.

**Open:** at scale 10, the next epoch starts within 0.6 s of a kill, but commits then stall for 3 to 8 s, and the backlog takes about 40 s to drain.
Reads of the ring buffer appended their nodes again and overwrote the history, but one run after that fix (c716a4c3) still stalled for 4.9 s.
Following nearly cached chains unsplit (81f1fd5c) showed no gain either: the run before it stalled for 2.9 s.
