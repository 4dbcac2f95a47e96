/** The text and CSV formats of COPY FROM STDIN. */
@NullMarked
package dev.lockstep.postgres.copy;

import org.jspecify.annotations.NullMarked;
