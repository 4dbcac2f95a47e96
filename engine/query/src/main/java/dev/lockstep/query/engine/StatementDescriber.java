package dev.lockstep.query.engine;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
      columns = statement.describeColumns();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL || inferred.stream().allMatch(Optional::isPresent)) {
        throw e;
      }
      // Like a string parameter, an untyped NULL takes the type that its context needs.
      columns =
          binder
              .bind(
                  parsed,
                  inferred.stream()
                      .map(type -> type.map(name -> SqlLiterals.cast("NULL", name)).orElse("NULL"))
                      .toList())
              .describeColumns();
    }
    return new StatementDescription(columns, types, statement.relationNames());
  }

  private List<Optional<String>> inferParameterTypes() {
    int count = parsed.template().parameterCount();
    if (count == 0) {
      return List.of();
    }
    List<String> placeholders =
        IntStream.rangeClosed(1, count).mapToObj(number -> "$" + number).toList();
    String sql = renderStatement(placeholders);
    // DuckDB fails on a gap in the numbers, so the parameters that occur are renumbered.
    Map<String, Integer> indexes = new HashMap<>();
    Lexer.tokenize(sql).stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .forEach(token -> indexes.putIfAbsent(token.text(), indexes.size()));
    List<String> types =
        execution.describeParameters(
            renderStatement(
                placeholders.stream()
                    .map(placeholder -> "$" + (indexes.getOrDefault(placeholder, 0) + 1))
                    .toList()));
    return placeholders.stream()
        .map(
            placeholder ->
                Optional.ofNullable(indexes.get(placeholder))
                    .filter(_ -> types.size() == indexes.size())
                    .map(types::get)
                    .filter(type -> !UNRESOLVED_TYPES.contains(type)))
        .toList();
  }

  private String renderStatement(List<String> placeholders) {
    return binder.bind(parsed, placeholders).renderer().render(BoundScan::renderEmpty);
  }
}
