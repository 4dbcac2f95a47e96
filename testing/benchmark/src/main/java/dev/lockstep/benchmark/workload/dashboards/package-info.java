/** Dashboards as BI tools and analysts write them, each with a model of its answer. */
@NullMarked
package dev.lockstep.benchmark.workload.dashboards;

import org.jspecify.annotations.NullMarked;
