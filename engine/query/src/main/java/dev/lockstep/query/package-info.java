/** The interface for running SQL on one version. The {@code engine} package implements it. */
@NullMarked
package dev.lockstep.query;

import org.jspecify.annotations.NullMarked;
