# Forwarding, cancellation and the request path

## Problem

Only JSON pages and lone PostgreSQL statements were routed. A forwarded result was one protobuf message with an object per value, and above
4 MiB the entry node ran the page again with cold caches. A cancellation was a second call, which could overtake its page. A page whose
node died was sent to two more.

## Design

- **One streaming gRPC call per page.** The replica encodes JSON and Arrow, and the entry node copies bytes. Cancelling the call stops the page, and flow
  control bounds memory. A pool of plain sockets would save the hops through Netty's event loops, but needs several connections to each of 300 peers. It was not built.
- **PostgreSQL rows travel in `ValueCodec`**, not as DataRow messages, because portals, cursors and `COPY TO` need rows. Decoding costs about 6 KB for 20 rows of 4 columns.
- **A transaction without writes sends its root reference.** Selecting its version by number would pin it, which is a catalog write. Its queries are bound on the
  entry node only at its first write, so a read with `now()` then counts as a read of the whole table.
- **A lost page runs on at most one more node, and only if its shape has succeeded.** Never repeating would fail innocent panels at each crash. At first only the entry node's history
  counted, but one of 300 nodes sees few shapes, so the second replica now consults its own. A shape ignores literals, so the rule now needs the same literals too (bugs/fatal-literal-repeated.md).
- **Hedges** go to a second replica after three times the shape's usual latency, for at most 4% of pages. Their gain was not measured.
- **A node that is no replica runs a page** only if each replica refuses connections, is draining or has answered no ping for 1 s. Waiting for the view would make a partition
  between two nodes a permanent failure.
- **One watchdog** looks at statements older than 100 ms for a closed connection, a timeout or a revoked token. Shorter ones cost no thread and no timer.

## Cost of the request path

The engine was replaced by a stub that returns 20 rows of 4 columns. Allocation is from JFR's TLAB events, on real processes, with the latest version confirmed at the witnesses.
Each figure is one run. The builds also differ by other commits and in how far the JIT had got, which may explain the higher figure of the replica.

| KB per query | Before `bcd282a` | After |
|---|--:|--:|
| HTTP, on a replica | 34 to 38 | 34 to 36 |
| HTTP, forwarded: entry node and replica | 42 and 21 | 29 and 27 |
| PostgreSQL, on a replica | 118 | 81 |
| PostgreSQL, forwarded: entry node | 139 | 89 |

The first profile, taken before the JIT had finished, gave the size of each cost that was then reduced:

| Cost | Size |
|---|---|
| Five passes of the lexer over a PostgreSQL statement, now three | 22 KB |
| Streams in the translator's column lookup | 17 KB |
| gRPC's copy buffer for a message of unknown length | 7 to 11 KB |
| Tokens built only to find comments | 5 to 8 KB |
| A second message buffer for PostgreSQL rows | 7 KB |
| The regular expression that finds datasets | 6% of the entry node's CPU |
| `DateTimeFormatter` for JSON timestamps, in a later profile | 7 to 10% of the replica's CPU |

With a load average near 200 on 32 cores, the client's p50 was 0.16 to 0.20 ms over HTTP and 0.28 ms over PostgreSQL on a replica, and 0.43 to 0.54 ms when forwarded.
Differences in time between the builds were within the noise. A node that had just started forwarded in 7 to 14 ms, until the JIT had compiled that path.

PostgreSQL misses the target of 50 KB, because each execution is translated again. Parameters become literals, so a cache of translations needs slots for them.
