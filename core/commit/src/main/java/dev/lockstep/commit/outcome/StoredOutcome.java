package dev.lockstep.commit.outcome;

/** A published outcome, and the run with which it expires. That run may not be sealed yet. */
public record StoredOutcome(KeyOutcome keyOutcome, long runId) {}
