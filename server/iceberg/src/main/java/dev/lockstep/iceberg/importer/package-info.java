/**
 * Makes a table equal a snapshot of an Iceberg table, whose files stay in place. See
 * journal/iceberg-import.md.
 */
@NullMarked
package dev.lockstep.iceberg.importer;

import org.jspecify.annotations.NullMarked;
