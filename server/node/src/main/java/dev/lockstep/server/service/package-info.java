/**
 * What a node does for its clients, independent of the wire protocol.
 *
 * <p>A node runs one statement per core. A statement yields after each millisecond, and then gets
 * half the share of new ones; after 50 ms, an eighth. Overload begins when 64 requests wait and
 * their number grows, or the wait has exceeded 500 ms for 2 s. A request is then refused on arrival
 * if its predicted wait is 50 ms, and otherwise after 100 ms. Most waiting queries are unparsed and
 * hold no thread.
 */
@NullMarked
package dev.lockstep.server.service;

import org.jspecify.annotations.NullMarked;
