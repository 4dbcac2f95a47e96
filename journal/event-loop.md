# An event loop in front of the queries

## Problem

Helidon read each connection on a virtual thread. A backlog therefore formed in the JVM's run queue, where nothing bounds it, and a refusal had to wait in that queue too.
At five times its capacity, a one-core node answered 24% of that capacity, and its refusals took 12 s.

## Design

Netty's event loops read requests. Queries of HTTP, of other nodes and of PostgreSQL sessions pass through one `QueryQueue`. It starts a query on a virtual thread
only while fewer than 16 wait for a carrier and fewer than 16 wait for a slot. The rest wait unparsed, and the loop refuses them without a thread.
