/** The PostgreSQL endpoint of a node: sockets, TLS, authentication and cancel requests. */
@NullMarked
package dev.lockstep.postgres;

import org.jspecify.annotations.NullMarked;
