/** The vectorized operators, which pull batches from their inputs. */
@NullMarked
package dev.lockstep.executor.operator;

import org.jspecify.annotations.NullMarked;
