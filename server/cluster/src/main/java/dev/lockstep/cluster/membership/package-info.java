/** The members of the cluster and the owners of each dataset. */
@NullMarked
package dev.lockstep.cluster.membership;

import org.jspecify.annotations.NullMarked;
