/**
 * The embedded ZooKeeper ensemble and its start-up guard.
 *
 * <p>A member cannot tell whether its disk is an old copy, so it first commits a write through the
 * others, and then receives the leader's copy. A disk whose logs have a gap counts as corrupt. The
 * logs of earlier releases cannot show every gap, so at a full restart the members compare their
 * histories at a common transaction, and one that differs from a majority counts as corrupt.
 *
 * <p>Nodes use ZooKeeper's digest authentication. Members authenticate each other with SASL
 * DIGEST-MD5, as nodes do to witnesses.
 */
@NullMarked
package dev.lockstep.catalogserver;

import org.jspecify.annotations.NullMarked;
