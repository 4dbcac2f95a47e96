/** Binds one catalog to one storage prefix, and rebuilds a lost catalog. */
@NullMarked
package dev.lockstep.commit.warehouse;

import org.jspecify.annotations.NullMarked;
