package dev.lockstep.postgres.catalog;

import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.auth.Grants;
import java.util.Map;

/** What the system relations describe: the snapshot of {@code context}, as one session sees it. */
public record CatalogEnvironment(
    QueryEngine engine, QueryContext context, Grants grants, Map<String, String> settings) {}
