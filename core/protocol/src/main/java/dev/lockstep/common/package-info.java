/** Error codes, clocks and concurrency helpers that every module shares. */
@NullMarked
package dev.lockstep.common;

import org.jspecify.annotations.NullMarked;
