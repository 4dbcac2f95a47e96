/** Keeps the caches of a dataset's owners ahead of its queries. No answer depends on it. */
@NullMarked
package dev.lockstep.cluster.feed;

import org.jspecify.annotations.NullMarked;
