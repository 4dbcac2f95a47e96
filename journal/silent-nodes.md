# Clients leave a silent node

## Problem

Only queries to an advertised replica were watched. A commit, or a query that fell back to the configured URLs, waited for the request timeout of 60 s if its node was frozen or its zone lost.
Each retry that rotated back to that node waited again.

## Options

| Option | Decision |
|---|---|
| A shorter request timeout | No: it cannot tell a frozen node from a large load or a long query |
| Send a second copy of each commit after 1 s | No: when commits are slow from load, it doubles their bytes |
| Leave a node that answers no health check for 2 s, as for replicas | Not alone: an overloaded cluster, or a client whose upload fills its own link, would abandon every attempt |
| **The same, but only while another configured node answers** | Chosen |

Only the last was built. A request that has run for 0.5 s starts the checks, which all requests of a client to that node share. Up to four other nodes are checked at once, and the request moves to the first that answers,
so a lost zone costs one timeout rather than one for each of its nodes. The node then counts as silent for commits, queries and replica routing, until a background check succeeds.

A request is moved at most twice. One that is heavy enough to silence each node that it reaches would otherwise never finish.
A client with one URL has no alternative, and leaves the decision to its balancer. The command line keeps its `--node-timeout`.

## Results

Three nodes on two busy cores, with six Python and nine Java clients that each commit every 0.3 s. One node got `SIGSTOP` for 25 s. The table has the slowest request of any client.

| Client | Before, s | After, s |
|---|--:|--:|
| Python, commit | 24.8 (the whole freeze) | 3.2, 2.7; 2.8 with the sequencer frozen |
| Python, query | 3.0 | 0.9, 2.7; 0.1 |
| Java, commit | not run | 2.5, 2.6; 2.6 |

Every row was stored once. A lost zone and the Kafka sink, which uses the Java client, were not run.

## An intent of the frozen node

If the frozen node has already written the commit's intent, the resent commit waits until that is resolved. The intent's last 3 s used to start with the resend, which comes 2.5 s after the freeze.
They now start when the sequencer last heard from the node, so the two waits overlap.
