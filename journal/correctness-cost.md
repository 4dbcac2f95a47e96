# What the fixes after 0.3.0 cost at the reference load

Three alternating runs of `c69b73ef` and `b537fd01` on an otherwise idle machine with 32 cores, with two nodes and `--store-profile s3`:

```sh
bin/lockstep bench --dir D --workload fleet --history-rows 300000 --preload-window 1m --warm-up 15s --duration 30s --long-query 0s
```

| Milliseconds; median (worst) | `fleet`, `c69b73ef` | `b537fd01` | `dashboards`, `c69b73ef` | `b537fd01` |
|---|--:|--:|--:|--:|
| Query p50 | 0.97 (0.97) | 1.05 (1.09) | 1.68 (1.77) | 1.64 (1.67) |
| Query p99 | 4.03 (5.00) | 4.14 (4.39) | 7.79 (8.82) | 6.86 (7.09) |
| Commit p50 | 63.6 (63.9) | **72.3** (73.2) | 70.6 (70.7) | **74.9** (75.3) |
| Commit p99 | 122 (123) | **146** (152) | 142 (146) | **150** (157) |
| Commit to dashboard, p99 | 133 (138) | 145 (155) | 152 (173) | 151 (170) |
| Node cores | 2.86 (3.13) | 3.16 (3.28) | 3.70 (3.74) | 3.69 (3.77) |

No answer was wrong, and no request failed. Bold figures are worse in every run. Commit to dashboard has only 138 samples a run.

Commits are slower by 4 to 9 ms at the median. The likely cause is the GET that [each batch now sends beside its PUTs](bugs/old-node-acts-during-restore-in-place.md), since a commit waits for the slowest of them. It was not measured apart.
An earlier comparison with `a010f628`, before that GET, had 123 (140) against 153 (174) for commit to dashboard, so there may be a second cause; the sequencer's threads no longer have a higher priority than the others.
A repeat with `e9f56cba` recorded only commits: p50 and p99 went from 65.0 (66.1) and 125 (130) to 72.1 (72.8) and 150 (153) in `fleet`, and from 68.0 (68.9) and 140 (162) to 75.3 (77.7) and 153 (157) in `dashboards`. So the fixes between the two added no measurable cost.
A repeat with `b508aa28` could not resolve a difference, because the host was short of cores. Over the 10 s intervals of three alternating runs, the commit p50 of `fleet` was 70 to 88 for `c69b73ef` and 74 to 203 for `b508aa28`; in `dashboards` it was 75 to 5,628 and 76 to 186.
The median CPU time of a run differed by under 1%. No answer was wrong, and no request failed.
Higher loads and tenants' queries were not compared.
