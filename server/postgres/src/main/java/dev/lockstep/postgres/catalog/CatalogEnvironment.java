package dev.lockstep.postgres.catalog;

import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.proto.StatementInfo;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What the system relations describe: the snapshot of {@code context}, as one session sees it. */
public record CatalogEnvironment(
    QueryEngine engine,
    QueryContext context,
    Grants grants,
    Map<String, String> settings,
    List<String> searchPath,
    int processId,
    Supplier<List<StatementInfo>> runningStatements) {}
