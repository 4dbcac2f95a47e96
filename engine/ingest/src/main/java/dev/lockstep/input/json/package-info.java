/** Reads JSON objects and NDJSON files as rows. */
@NullMarked
package dev.lockstep.input.json;

import org.jspecify.annotations.NullMarked;
