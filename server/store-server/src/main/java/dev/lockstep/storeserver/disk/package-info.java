/** One member's durable state: an ordered index, and a file for each large object. */
@NullMarked
package dev.lockstep.storeserver.disk;

import org.jspecify.annotations.NullMarked;
