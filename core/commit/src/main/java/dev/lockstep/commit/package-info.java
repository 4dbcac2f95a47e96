/**
 * Intents, the sequencer, idempotency, recovery and retention.
 *
 * <p>Catalog entries: {@code /warehouse} has the warehouse id, which the object {@code
 * warehouse-id} repeats, and the storage location. {@code /store-endpoints} has the newest 512
 * endpoints that are known to reach the store. {@code /root} has the root pointer, the number and
 * incarnation of the witnesses, and the bundled store's write position. {@code /sequencer} has the
 * epoch and its holder, which rewrites {@code /heartbeat}. {@code /standbys/0} to {@code 3} are
 * ephemeral.
 *
 * <p>{@code /intents/KEY_HASH} is one open attempt, and {@code /lease-ages} has the time since each
 * was renewed, so that the next sequencer continues the count. {@code /retention} has the period,
 * pins, tags and readable versions. {@code /members/NAME} is a node's ephemeral registration, from
 * which the sequencer derives {@code /cluster/view}. {@code /access} is a copy of the last change
 * of the tokens, which nodes watch.
 */
@NullMarked
package dev.lockstep.commit;

import org.jspecify.annotations.NullMarked;
