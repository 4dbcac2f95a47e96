/** The schemas, batches and queries of the workloads, generated from a seed without any I/O. */
@NullMarked
package dev.lockstep.benchmark.workload;

import org.jspecify.annotations.NullMarked;
