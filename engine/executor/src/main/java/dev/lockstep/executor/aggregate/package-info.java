/** The aggregate functions, which serve both GROUP BY and windows. */
@NullMarked
package dev.lockstep.executor.aggregate;

import org.jspecify.annotations.NullMarked;
