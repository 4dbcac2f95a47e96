/**
 * Confirms the latest root pointer in one round trip, without a leader.
 *
 * <p>No pointer from a swap or a catalog read is used for an answer before a majority of the
 * witnesses has it. A read asks all witnesses, and takes the greatest pointer among the lowest
 * majority of the responses. If fewer than a majority have that pointer, it first writes it back. A
 * result that was computed during the read counts only if its one dataset has the same reference at
 * the confirmed pointer.
 *
 * <p>A witness starts with one linearizable read of the catalog. A node counts it only after
 * listing the packs beyond its pointer, and then waits for those, in case the catalog is an old
 * copy.
 *
 * <p>While a pack is stored, the sequencer tells the witnesses which datasets it changes. They
 * return each requested dataset's reference, so a query reads no root manifest. After a lost
 * message they forget all datasets, and readers supply them again.
 *
 * <p>Cleanup, recovery and key lookups read the catalog, because a swap deletes its intents before
 * the witnesses have its pointer. The root entry names the witnesses, so no node can read or swap
 * the pointer without learning of them. After a restore, the first sequencer starts a new
 * incarnation.
 *
 * <p>So does a change of the catalog's members. Its first pointers also go to a majority of the
 * previous witnesses, which then refuse the old incarnation, so its readers return to the catalog.
 */
@NullMarked
package dev.lockstep.commit.witness;

import org.jspecify.annotations.NullMarked;
