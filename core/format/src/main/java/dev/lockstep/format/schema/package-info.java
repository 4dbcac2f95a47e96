/** Table names, column types and schemas. */
@NullMarked
package dev.lockstep.format.schema;

import org.jspecify.annotations.NullMarked;
