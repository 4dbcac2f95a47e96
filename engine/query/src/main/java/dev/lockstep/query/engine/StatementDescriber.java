package dev.lockstep.query.engine;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.sql.StatementParser;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Infers the types of a statement by binding it to empty tables. */
final class StatementDescriber {
  private static final Set<String> UNRESOLVED_TYPES = Set.of("INVALID", "UNKNOWN", "ANY");

  private final Execution execution;
  private final StatementBinder binder;
  private final StatementParser.Parsed parsed;

  StatementDescriber(Execution execution, StatementBinder binder, String sql) {
    this.execution = execution;
    this.binder = binder;
    this.parsed = binder.parse(sql);
  }

  StatementDescription describe() {
    List<Optional<String>> inferred = inferParameterTypes();
    List<String> types = inferred.stream().map(type -> type.orElse("VARCHAR")).toList();
    BoundStatement statement =
        binder.bind(parsed, types.stream().map(type -> SqlLiterals.cast("NULL", type)).toList());
    List<ResultColumn> columns;
    try {
      columns = describeColumns(statement);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL || inferred.stream().allMatch(Optional::isPresent)) {
        throw e;
      }
      // Like a string parameter, an untyped NULL takes the type that its context needs.
      columns =
          describeColumns(
              binder.bind(
                  parsed,
                  inferred.stream()
                      .map(type -> type.map(name -> SqlLiterals.cast("NULL", name)).orElse("NULL"))
                      .toList()));
    }
    return new StatementDescription(columns, types, statement.relationNames());
  }

  private List<ResultColumn> describeColumns(BoundStatement statement) {
    String sql = statement.renderer().render(BoundScan::renderEmpty);
    return execution.describeColumns(sql);
  }

  private List<Optional<String>> inferParameterTypes() {
    int count = parsed.template().parameterCount();
    if (count == 0) {
      return List.of();
    }
    List<String> placeholders =
        IntStream.rangeClosed(1, count).mapToObj(number -> "$" + number).toList();
    String sql = binder.bind(parsed, placeholders).renderer().render(BoundScan::renderEmpty);
    List<String> types = execution.describeParameters(sql);
    // The driver's positions are parameter numbers only if none is skipped.
    return (types.size() == count ? types : Collections.nCopies(count, "UNKNOWN"))
        .stream()
            .map(type -> Optional.of(type).filter(_ -> !UNRESOLVED_TYPES.contains(type)))
            .toList();
  }
}
