/** The tables, rows and requests that the generator, the model and the targets exchange. */
@NullMarked
package dev.lockstep.benchmark.data;

import org.jspecify.annotations.NullMarked;
