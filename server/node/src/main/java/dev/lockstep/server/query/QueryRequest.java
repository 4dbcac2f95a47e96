package dev.lockstep.server.query;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.routing.DatasetNames;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.Limits;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page: statements that read one version.
 *
 * @param defaultDataset resolves unqualified table names
 * @param timeout per statement; null for the node's default
 */
public record QueryRequest(
    List<SqlStatement> statements,
    VersionSelector selector,
    @Nullable String defaultDataset,
    @Nullable Duration timeout,
    Cancellation cancellation,
    ExpectedSchemas expectedSchemas) {
  public QueryRequest {
    statements = List.copyOf(statements);
    Limits.MAX_STATEMENTS.checkValue(statements.size());
    if (timeout != null) {
      Limits.MAX_TIMEOUT_MS.checkValue(timeout.toMillis());
    }
  }

  /** Returns the datasets that the page probably reads. The first one decides its route. */
  List<String> guessDatasets() {
    List<String> datasets =
        DatasetNames.guessDatasets(Lists.transform(statements, SqlStatement::sql));
    return datasets.isEmpty() && defaultDataset != null
        ? List.of(Ascii.toLowerCase(defaultDataset))
        : datasets;
  }

  /** Returns the context in which {@code principal} runs this page on {@code snapshot}. */
  public QueryContext createContext(Principal principal, Snapshot snapshot) {
    return configureContext(QueryContext.of(snapshot, principal.grants()::canRead));
  }

  /** Applies this page's settings to {@code context}. */
  public QueryContext configureContext(QueryContext context) {
    return context
        .withDefaultDataset(defaultDataset)
        .withTimeout(timeout)
        .withCancellation(cancellation);
  }
}
