/** The catalog interface and its ZooKeeper implementation. */
@NullMarked
package dev.lockstep.catalog;

import org.jspecify.annotations.NullMarked;
