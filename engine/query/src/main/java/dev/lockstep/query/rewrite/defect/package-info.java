/** Avoids the statements that DuckDB runs wrongly or very slowly, or refuses them. */
@NullMarked
package dev.lockstep.query.rewrite.defect;

import org.jspecify.annotations.NullMarked;
