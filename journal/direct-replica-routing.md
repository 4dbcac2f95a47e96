# Clients that go straight to replicas

## Problem

A query that enters at a random node takes three round trips, and one at a replica two. Responses name the
replicas, but those addresses may be unreachable behind a balancer, and each request carries the token.

## Options

These were decided by reasoning. The saved round trip was not timed on separate machines.

| Question | Rejected | Chosen |
|---|---|---|
| Which addresses get the token? | Any advertised one: a plain-text response could send it anywhere, and TLS that ends at a balancer would be bypassed. Only configured ones: useless with one balancer URL. | Configured ones, and HTTPS addresses that arrived over HTTPS, with the usual certificate check |
| Is it reachable? | Trying it with the query costs a connect timeout for each of 300 nodes. | A health check without the token, in the background, again 30 s after a failure |
| A frozen replica | The request timeout is 60 s, and no balancer watches the connection. | Health checks during a slow request; after 2 s of silence the configured URLs take over |
| Which dataset? | A parser in each client | The first qualified name after FROM or JOIN. A wrong guess costs only the hop. |
| The CLI | A file of replicas would save milliseconds of a command that takes about a second to start. | It shares the Java client's HTTP layer, so in practice its single query is forwarded. |

The benchmark, the chaos recorder and the differential tester keep their own HTTP code: they time or record each
attempt, or must not depend on the product.

## Transactions on the PostgreSQL port

Most drivers open a transaction for every query. The entry node used to confirm the latest version and forward that
root. But the witnesses return a dataset's reference only to the node that asks, so the replica could not use it.
The first query now lets its replica choose the version, the entry node leases what comes back, and later queries prefer
that replica. This was found by reading the code, and its gain was not measured by itself.
