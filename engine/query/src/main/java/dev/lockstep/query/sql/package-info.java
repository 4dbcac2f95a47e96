/** Parses and validates untrusted SQL, and compiles it to templates. Knows no snapshot or file. */
@NullMarked
package dev.lockstep.query.sql;

import org.jspecify.annotations.NullMarked;
