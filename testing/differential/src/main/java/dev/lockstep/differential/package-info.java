/** The command line of the differential tester. */
@NullMarked
package dev.lockstep.differential;

import org.jspecify.annotations.NullMarked;
