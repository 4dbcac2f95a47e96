# The busiest dataset on separate machines, again

## Questions

One-core machines [did not hold the busiest dataset](shards-on-machines.md): two thirds of their CPU time was outside statements, and fragments timed out. Since then the groups of views are resident, small writes are column batches, and following costs less.
A pinned process mispredicted such a machine by a factor of two, so only machines can answer:

1. How many one-core machines does the busiest dataset need now, and what is its p99 on them?
2. Where does their CPU time go?
3. Does that predict success for the whole workload on 300?

The busiest dataset is a sixth of the workload, so its share of 300 query nodes is 50. The run starts with 24, and the same 15 other machines as before.
