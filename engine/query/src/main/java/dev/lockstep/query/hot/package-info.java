/** Keeps frequently read tables in memory, merged and readable at every recent version. */
@NullMarked
package dev.lockstep.query.hot;

import org.jspecify.annotations.NullMarked;
