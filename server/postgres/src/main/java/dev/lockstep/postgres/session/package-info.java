/** The state of an authenticated connection: settings, transaction, statements and portals. */
@NullMarked
package dev.lockstep.postgres.session;

import org.jspecify.annotations.NullMarked;
