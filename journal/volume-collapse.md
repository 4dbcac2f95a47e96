# Why 30,000 rows per commit collapsed on 32 cores

## Problem

`bench --history-rows 300000 --long-query 0s --rows-per-commit 30000 --preload-window 20s --warm-up 30s --duration 60s` took 81 to 86 of 100 commits/s at `b2c60c28`,
with a commit p99 of 20 to 30 s, a query p99 of 600 to 800 ms, and a quarter of the cores idle. The cause was unknown.

All runs are on a new virtual machine with 32 AMD EPYC cores, two nodes and the `s3` profile, unless stated. Pairs are p50 / p99 in ms. No answer was wrong.

## Where the commits waited

*Wrong guess: the disk.* It wrote 160 to 230 MB/s and was 21% busy. A flush took 0.1 ms, and I/O wait was 0.2 cores.

Thread dumps of a collapse, at 57 commits/s, had about 40 commits in the nodes, although all 200 writers were late. The others had not left the generator.
It used 7.7 cores, 3.4 of them in the kernel, and grew to 32 GB. Its own delay in sending a query had a p99 of 377 ms, of the 446 that it reported.
Each body was an array of 6 MB and a copy of 4 MB. ZGC maps such an array by itself, and a new virtual machine pays for the first touch of every page.
A second run on the same machine, whose memory had been touched, held 97 to 100 commits/s for 40 s.

The generator now writes a body into arrays of 128 KiB, formats times by hand, and collects more often.
