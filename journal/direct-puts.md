# Small PUTs without the SDK's pipeline

**Problem.** At 50 commits/s, two nodes sent 3.7 PUTs per commit, and each took 0.74 ms of CPU time and 140 KB of allocation.

| Part of a PUT | µs |
|---|--:|
| Marshalling, endpoint rules, interceptors and metrics | 210 |
| Apache HttpClient | 100 |
| The 412 of every second copy: XML, an exception, and a new `XMLInputFactory`, which the SDK caches per thread | 110 |
| Timers | 50 or more |
| Signing; MD5 and SHA-256 | 60; 110 |
| Socket calls | 100 |

The roofline is the socket calls and one hash for both copies: about 130 µs.

## Options

- *Our own S3 client.* It would have to resolve endpoints and regions, correct the clock and parse errors. Not built.
- *The SDK's signer and HTTP client without its pipeline.* By the table, half of the cost would remain. Not built.
- **Chosen: repeat a request that the SDK has sent.** An interceptor takes the URL, region, clock offset and encryption headers from a successful PUT. Later PUTs of up to
  2 MiB are signed from that template, and written to a pooled socket. Any result but 200, 412 or 409 drops the template, so the retry goes through
  the SDK, which reports the error. (A 503 at first kept the template too, which hid the bundled store's message about a missing disk.)
  If the template had never worked, the SDK also sends the next 10 s of PUTs, so that such a server cannot exhaust the retry budget.
  With a proxy, the SDK sends every request.

The sockets have no timeout, because each timed wait of a virtual thread wakes the JVM's timer thread twice. One thread closes overdue sockets every second instead.
The bundled store verifies the signed SHA-256 of a plain HTTP request, so it gets no MD5 as well.

## Result

A PUT takes 0.16 ms, and PUTs per commit **0.6 ms instead of 2.7**; one profile each, as in [ingest-cost](ingest-cost.md#third-round).
`DirectRequestsTest` compares the signature with the SDK's. MinIO refuses the second copy before it has read the body, which the SDK reports as a broken pipe;
a direct PUT reads that response. MinIO also closes the connection without announcing it, so a request that fails on a pooled connection is repeated on a new one.
 Amazon S3 itself was not tested.

## Ranged GETs and large PUTs

At the full rate of `telemetry`, the SDK's pipeline took 2.9% of the nodes' CPU time for 1,450 GETs a second, and an MD5 of each sealed file 0.9%, beside its signed SHA-256.
Ranged GETs of up to 4 MiB now repeat a template too, as do PUTs from memory of up to 40 MiB. Any response other than the expected bytes goes to the SDK, except a 503, whose immediate repetition would add load.
A later profile had 1.4% for 3,000 GETs a second, their socket reads included, against 3.2% before.
