/** The immutable graph of metadata nodes, and the packs that store it. */
@NullMarked
package dev.lockstep.format.pack;

import org.jspecify.annotations.NullMarked;
