/** The open-loop load generator: schedules requests, times them and hands them to the checker. */
@NullMarked
package dev.lockstep.benchmark.run;

import org.jspecify.annotations.NullMarked;
