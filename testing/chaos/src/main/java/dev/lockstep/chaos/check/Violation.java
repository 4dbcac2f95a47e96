package dev.lockstep.chaos.check;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String evidence) {}
