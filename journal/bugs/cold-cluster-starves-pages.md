# Pages fail while all nodes warm up on saturated cores

**Open.** No data is lost and no answer is wrong.

**Symptom.** In two `chaos` runs with all nine processes on six cores, `token-revocation` followed `catalog-restore`, so unbounded queries
reached nodes that were all still warming up. In 45 s, 49 of 1,588 pages succeeded, while 1,009 commit requests were answered. In the other run,
whose cores also ran two more clusters, one of about 1,600 did. The rest mostly got `OVERLOADED` or timed out after 20 s. Service resumed by itself, at about the end of the
warm-up, which took 47 to 65 s. After a restore that `sequencer-pause` followed, in a warehouse of only 21 versions, the warm-up took 15 to 18 s,
and 765 of 2,340 pages succeeded. On warm nodes, the same unbounded queries failed no page in 30 s. Commit 1439f83f was not compared.

**Cause.** Not established. One statement spent 6 s in planning, and another 23 s in DuckDB for 13 ms of CPU time. A hypothesis is that DuckDB's processes,
which run under `nice`, get no core while the nodes saturate the machine, and that a cold node needs them for every new plan.

**Fix.** None yet.

**Test.** None in CI. It occurred in the second round of this run:

```sh
taskset -c 0-5 bin/lockstep chaos --dir /tmp/chaos --duration 7m --seed 43 --faults \
  sequencer-kill,sequencer-pause,sequencer-partition,node-partition,every-witness-kill,store-empty-disk,store-503-burst,catalog-restore,node-empty-disk,node-pause,two-node-kill,cache-corrupt,token-revocation
```
