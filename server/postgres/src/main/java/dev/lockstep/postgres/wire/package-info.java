/** Message framing and errors of the PostgreSQL protocol, version 3.0. */
@NullMarked
package dev.lockstep.postgres.wire;

import org.jspecify.annotations.NullMarked;
