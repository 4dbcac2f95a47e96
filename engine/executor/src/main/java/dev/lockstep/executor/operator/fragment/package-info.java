/** Runs an aggregation as fragments, each on some files of one table, and merges their groups. */
@NullMarked
package dev.lockstep.executor.operator.fragment;

import org.jspecify.annotations.NullMarked;
