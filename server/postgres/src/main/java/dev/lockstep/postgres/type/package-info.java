/** PostgreSQL's types, and their text and binary formats. */
@NullMarked
package dev.lockstep.postgres.type;

import org.jspecify.annotations.NullMarked;
