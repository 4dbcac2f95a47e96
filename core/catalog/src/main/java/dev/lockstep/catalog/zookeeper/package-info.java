/** The catalog on a ZooKeeper ensemble, embedded or external. */
@NullMarked
package dev.lockstep.catalog.zookeeper;

import org.jspecify.annotations.NullMarked;
