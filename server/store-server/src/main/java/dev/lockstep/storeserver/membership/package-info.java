/**
 * Spreads the placement among the members, and changes it online. The placement is a register of
 * the store itself, so concurrent changes have one order. See journal/store-members.md.
 */
@NullMarked
package dev.lockstep.storeserver.membership;

import org.jspecify.annotations.NullMarked;
