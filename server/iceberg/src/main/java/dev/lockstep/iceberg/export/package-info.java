/** Writes a table at one version as an Iceberg table. See journal/iceberg-export.md. */
@NullMarked
package dev.lockstep.iceberg.export;

import org.jspecify.annotations.NullMarked;
