/**
 * Binds one catalog to one storage prefix, and rebuilds a lost catalog.
 *
 * <p>A restore adopts the last complete pack of the highest epoch. Each pack, and the name of its
 * marker under {@code versions/}, records a version that was already published, which tells an
 * interrupted upload from a lost object. The restore takes the name of the old epoch's next pack,
 * so an idle cluster on the old catalog can commit nothing.
 */
@NullMarked
package dev.lockstep.commit.warehouse;

import org.jspecify.annotations.NullMarked;
