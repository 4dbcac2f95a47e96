/** The eviction policy that the memory and disk caches share. */
@NullMarked
package dev.lockstep.scan.cache;

import org.jspecify.annotations.NullMarked;
