/**
 * Sharding, and a linearizable register per key. See journal/store-replication.md.
 *
 * <p>Each data directory holds its store's id, and no member copies another store's. A directory of
 * a release without ids is refused if it shares no object version with its peers and differs from
 * them on a key; until it is removed, an empty member copies neither. A replacement that starts
 * without the member list answers 503 to clients that have used another member.
 */
@NullMarked
package dev.lockstep.storeserver.replication;

import org.jspecify.annotations.NullMarked;
