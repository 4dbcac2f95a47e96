/** Divides the files of a large scan among nodes, and collects one result for each part. */
@NullMarked
package dev.lockstep.query.fragment;

import org.jspecify.annotations.NullMarked;
