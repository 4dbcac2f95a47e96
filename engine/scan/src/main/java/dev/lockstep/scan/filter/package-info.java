/** Evaluates filters on bounds and on decoded columns. */
@NullMarked
package dev.lockstep.scan.filter;

import org.jspecify.annotations.NullMarked;
