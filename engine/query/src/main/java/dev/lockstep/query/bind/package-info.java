/** Resolves the names in a statement against one version and one access policy. */
@NullMarked
package dev.lockstep.query.bind;

import org.jspecify.annotations.NullMarked;
