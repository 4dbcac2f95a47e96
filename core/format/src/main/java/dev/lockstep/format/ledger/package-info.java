/** The object ledger: which versions need each object that Lockstep owns. */
@NullMarked
package dev.lockstep.format.ledger;

import org.jspecify.annotations.NullMarked;
