/**
 * The independent model of the data, and the checker that judges answers. It uses no engine code.
 */
@NullMarked
package dev.lockstep.benchmark.model;

import org.jspecify.annotations.NullMarked;
