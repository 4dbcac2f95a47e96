/** Runs a page of statements at one version, here or on an owner of its dataset. */
@NullMarked
package dev.lockstep.server.query;

import org.jspecify.annotations.NullMarked;
