/** The copy-on-write B-tree behind every index in the format. */
@NullMarked
package dev.lockstep.format.tree;

import org.jspecify.annotations.NullMarked;
