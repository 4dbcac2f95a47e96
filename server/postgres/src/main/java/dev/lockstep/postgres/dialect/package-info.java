/** Connects the translation of PostgreSQL's dialect to a node's schemas, engine and wire types. */
@NullMarked
package dev.lockstep.postgres.dialect;

import org.jspecify.annotations.NullMarked;
