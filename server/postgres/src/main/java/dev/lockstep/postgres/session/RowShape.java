package dev.lockstep.postgres.session;

import dev.lockstep.postgres.type.PostgresType;
import java.util.List;

/** What a client remembers of a RowDescription, and applies to the rows of later executions. */
record RowShape(List<String> names, List<PostgresType> types) {}
