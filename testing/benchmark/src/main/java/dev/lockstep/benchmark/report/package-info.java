/**
 * The results of a run: histograms and counts that merge across generators, as text, JSON and CSV.
 */
@NullMarked
package dev.lockstep.benchmark.report;

import org.jspecify.annotations.NullMarked;
