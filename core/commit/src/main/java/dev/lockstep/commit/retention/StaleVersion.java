package dev.lockstep.commit.retention;

import java.time.Duration;

/** The version that a selector named {@code age} ago or later. */
record StaleVersion(long version, Duration age) {}
