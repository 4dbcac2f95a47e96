/** Reads the live rows of a table. Every statement and every maintenance task reads through it. */
@NullMarked
package dev.lockstep.scan;

import org.jspecify.annotations.NullMarked;
