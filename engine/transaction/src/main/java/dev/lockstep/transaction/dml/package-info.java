/**
 * Executes DML. A statement becomes one SELECT that lists the old and new image of every affected
 * row. That SELECT contains the user's text, so it runs as user SQL, under the allowlist and the
 * user's rights; trusted SQL only ever sees its result.
 */
@NullMarked
package dev.lockstep.transaction.dml;

import org.jspecify.annotations.NullMarked;
