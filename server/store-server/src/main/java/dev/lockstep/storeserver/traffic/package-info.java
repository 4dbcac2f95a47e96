/** Simulated S3 latency and throttling, fault injection and request counters. */
@NullMarked
package dev.lockstep.storeserver.traffic;

import org.jspecify.annotations.NullMarked;
