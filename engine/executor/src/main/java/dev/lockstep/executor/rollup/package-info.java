/**
 * The partial aggregates of materialized views: their definition, and the rewriting of aggregations
 * to read them. Expressions here name a table's columns as in {@link
 * dev.lockstep.executor.rollup.TableRows}. See journal/materialized-views.md.
 */
@NullMarked
package dev.lockstep.executor.rollup;

import org.jspecify.annotations.NullMarked;
