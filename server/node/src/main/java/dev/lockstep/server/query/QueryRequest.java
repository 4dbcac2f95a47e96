package dev.lockstep.server.query;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.routing.DatasetNames;
import dev.lockstep.cluster.routing.StatementKeys;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.service.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A page: statements that read one version.
 *
 * @param defaultDataset resolves unqualified table names
 * @param timeout per statement; null for the node's default
 * @param now the value of {@code now()}; null for the time at which each statement starts
 */
public record QueryRequest(
    List<SqlStatement> statements,
    ReadSource source,
    ResultFormat format,
    @Nullable String defaultDataset,
    @Nullable Duration timeout,
    ExpectedSchemas expectedSchemas,
    @Nullable Instant now) {
  public QueryRequest {
    statements = List.copyOf(statements);
    Limits.MAX_STATEMENTS.checkValue(statements.size());
    if (timeout != null) {
      Limits.MAX_TIMEOUT_MS.checkValue(timeout.toMillis());
    }
    if (format == ResultFormat.ARROW && statements.size() != 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "an Arrow response holds the result of exactly one statement");
    }
  }

  long getSqlLength() {
    return statements.stream().mapToLong(statement -> statement.sql().length()).sum();
  }

  List<String> listSqlTexts() {
    return Lists.transform(statements, SqlStatement::sql);
  }

  /** Returns the value of {@code key} that the page probably reads, for a caller's claims. */
  Optional<Value> guessKey(ShardKey key, String claim, Map<String, String> claims) {
    if (claims.containsKey(claim)) {
      return StatementKeys.guessFromClaims(key, claim, claims);
    }
    for (SqlStatement statement : statements) {
      Optional<Value> value =
          StatementKeys.guessFromSql(key, statement.sql(), statement.parameters());
      if (value.isPresent()) {
        return value;
      }
    }
    return StatementKeys.guessFromClaims(key, claim, claims);
  }

  /** Returns the datasets that the page probably reads. The first one decides its route. */
  List<String> guessDatasets() {
    return guessDatasets(listSqlTexts(), defaultDataset);
  }

  public static List<String> guessDatasets(List<String> sqlTexts, @Nullable String defaultDataset) {
    List<String> datasets = DatasetNames.guessDatasets(sqlTexts);
    return datasets.isEmpty() && defaultDataset != null
        ? List.of(Ascii.toLowerCase(defaultDataset))
        : datasets;
  }
}
