/**
 * The head, the root manifest of each version, and snapshots that read them.
 *
 * <p>The head's payload names the kind of each child. A table's parent chain serves conflict
 * checks, and skips maintenance. When a version expires, its predecessor's index record keeps its
 * time. Every new pack requires the feature {@code ENTRY_GROUPS}. Pack trailers have the required
 * features too, so a catalog restore keeps them.
 *
 * <p>With the feature {@code ROW_POLICIES}, a relation tree also holds policies, under the byte
 * {@code 0xFF} and a table id, or 0 for the whole dataset. With {@code STREAM_POSITIONS}, it holds
 * positions under {@code 0xFE} and their names.
 */
@NullMarked
package dev.lockstep.format.root;

import org.jspecify.annotations.NullMarked;
