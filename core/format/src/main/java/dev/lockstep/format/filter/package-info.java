/** Column bounds and the conservative filters that prune with them. */
@NullMarked
package dev.lockstep.format.filter;

import org.jspecify.annotations.NullMarked;
