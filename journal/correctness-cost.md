# What the fixes after 0.3.0 cost at the reference load

Three alternating runs of `c69b73ef` and `a010f628` on 32 cores, with two nodes and `--store-profile s3`:

```sh
bin/lockstep bench --dir D --history-rows 300000 --preload-window 1m --warm-up 20s --duration 40s
```

| Milliseconds; median (worst) | `c69b73ef` | `a010f628` |
|---|--:|--:|
| Query p50 | 1.04 (1.16) | 1.12 (1.15) |
| Query p99 | 4.67 (4.92) | 4.86 (4.96) |
| Commit to dashboard, p99 | 123 (140) | 153 (174) |

No answer was wrong, and no request failed. The query figures overlap. The last row has only 177 samples a run, and its cause was not examined; the sequencer's threads no longer have a higher priority than the others.
Commit latency, higher loads, `dashboards` and tenants' queries were not compared.
