/** A cluster of local processes, and the commands that control it. */
@NullMarked
package dev.lockstep.cli.cluster;

import org.jspecify.annotations.NullMarked;
