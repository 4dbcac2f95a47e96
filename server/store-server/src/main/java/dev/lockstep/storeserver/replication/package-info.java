/** Sharding, and a linearizable register per key. See journal/store-replication.md. */
@NullMarked
package dev.lockstep.storeserver.replication;

import org.jspecify.annotations.NullMarked;
