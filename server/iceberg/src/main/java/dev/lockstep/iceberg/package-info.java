/** A read-only Iceberg REST catalog in which each warehouse is one version. */
@NullMarked
package dev.lockstep.iceberg;

import org.jspecify.annotations.NullMarked;
