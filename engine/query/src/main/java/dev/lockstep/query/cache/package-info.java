/** Brings verified data files, or the needed parts of large ones, to the local disk. */
@NullMarked
package dev.lockstep.query.cache;

import org.jspecify.annotations.NullMarked;
