# Shards on separate machines

## Questions

At the real data rate the busiest dataset once grew to 32 replicas that each needed all of it, with a [p99 of 15 s](real-rate-machines.md). Shards now run as processes on one machine. That cannot show:

1. Do twelve one-core machines serve that dataset with a p99 of 50 ms, when every slice, fragment and forward crosses a real link whose traffic costs the same core? How many bytes do they receive for each byte ingested?
2. Do a slow machine and a lost zone cost what the detectors promise, when the delay is in the network and not in a paused process?
3. What must change before 300 machines are worth borrowing?

The smallest cluster for that has 27 machines: the twelve query nodes, three ingest and maintenance nodes, two sequencers, six store members, three catalog members and a generator.
