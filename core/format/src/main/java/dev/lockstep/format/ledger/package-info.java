/**
 * The object ledger: which versions need each object that Lockstep owns.
 *
 * <p>The ledger has one record per owned object: the first version that needs it, a reference
 * count, and the version at which the count fell to zero. Cleanup deletes an object when no
 * retained version lies in between. Each file entry is one reference, and the nodes of a metadata
 * pack are one more.
 */
@NullMarked
package dev.lockstep.format.ledger;

import org.jspecify.annotations.NullMarked;
