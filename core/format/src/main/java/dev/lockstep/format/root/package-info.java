/** The head, the root manifest of each version, and snapshots that read them. */
@NullMarked
package dev.lockstep.format.root;

import org.jspecify.annotations.NullMarked;
