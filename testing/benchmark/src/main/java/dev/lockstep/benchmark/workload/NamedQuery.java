package dev.lockstep.benchmark.workload;

/** A query, and the name of the class or shape under which its latency is reported. */
public record NamedQuery(String name, Query query) {}
