/** Prunes a table's entries and expresses their live rows as SQL over cached files. */
@NullMarked
package dev.lockstep.query.scan;

import org.jspecify.annotations.NullMarked;
