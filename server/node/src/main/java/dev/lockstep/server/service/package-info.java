/** What a node does for its clients, independent of the wire protocol. */
@NullMarked
package dev.lockstep.server.service;

import org.jspecify.annotations.NullMarked;
