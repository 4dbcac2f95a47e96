# Thirty one-core machines

## Question

Pinned cores on one machine have no network delay, and other cores do their interrupt and loopback work. Earlier JVM defaults held there and failed on
separate machines. So before any larger run:

1. Do C2, the event loop and the warm-up carry the reference load from a cold start on one-core machines, without a failed request?
2. What does the version check beside the forward save when a round trip takes milliseconds?
3. What is the p99 with a tenth of the query nodes frozen or killed? Only mock replicas have shown that.
4. What is the capacity per node, and does the cluster refuse promptly beyond it? Earlier clusters timed out where pinned cores did not.

Thirty query nodes is about the smallest cluster that has three replicas per dataset and forwards most queries.
