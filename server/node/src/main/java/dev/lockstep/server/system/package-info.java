/** The system tables that describe the running cluster, and the metrics of its tables. */
@NullMarked
package dev.lockstep.server.system;

import org.jspecify.annotations.NullMarked;
