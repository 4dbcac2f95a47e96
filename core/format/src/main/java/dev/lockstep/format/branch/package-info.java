/**
 * Branches, and the record of reverted versions. Both lie below the root manifest, so a version
 * that has a branch keeps its files. See journal/branches.md.
 */
@NullMarked
package dev.lockstep.format.branch;

import org.jspecify.annotations.NullMarked;
