package dev.lockstep.chaos.model;

/** The rows of {@code table} that match {@code filter}. */
public record Scan(Table table, Filter filter) {}
