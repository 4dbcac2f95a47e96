package dev.lockstep.sql.postgres;

/** A column of a relation or a result. */
public record Column(String name, SqlType type) {}
