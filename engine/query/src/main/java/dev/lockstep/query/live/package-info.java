/** The system tables whose rows come from the running cluster. */
@NullMarked
package dev.lockstep.query.live;

import org.jspecify.annotations.NullMarked;
