/** The embedded ZooKeeper ensemble and its start-up guard. */
@NullMarked
package dev.lockstep.catalogserver;

import org.jspecify.annotations.NullMarked;
