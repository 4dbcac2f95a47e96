/**
 * Runs the workload against a cluster and records every request and response. It judges nothing.
 */
@NullMarked
package dev.lockstep.chaos.record;

import org.jspecify.annotations.NullMarked;
