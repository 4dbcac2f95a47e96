package dev.lockstep.postgres.wire;

import dev.lockstep.common.LockstepException;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.transaction.AlreadyCommittedException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each failure the SQLSTATE that PostgreSQL uses for it. */
public final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  /** Refines an {@link ErrorCode} whose message starts with {@code pattern}. */
  private record Rule(Pattern pattern, SqlState state) {
    Rule(String regex, SqlState state) {
      this(Pattern.compile(regex), state);
    }
  }

  private static final List<Rule> STATEMENT_RULES =
      List.of(
          new Rule("Parser Error|Syntax Error|syntax error", SqlState.SYNTAX_ERROR),
          new Rule(
              "[\\w ]+ Error: (?i:division by zero)|Divide by Zero", SqlState.DIVISION_BY_ZERO),
          new Rule(
              "Conversion Error: \\w+ field value out of range", SqlState.DATETIME_FIELD_OVERFLOW),
          new Rule("Conversion Error: invalid \\w+ field format", SqlState.INVALID_DATETIME_FORMAT),
          new Rule("Conversion Error: Unimplemented type for cast", SqlState.CANNOT_COERCE),
          new Rule(
              "Conversion Error: (Type \\w+ with value|Casting value|Could not cast value|Failed to cast decimal)",
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE),
          new Rule(
              "Conversion Error: Could not convert string (\" *[-+]?(\\d*+\\.)?\\d++(?:[eE][-+]?\\d++)? *\" to DECIMAL|' *[-+]?\\d++ *' to INT)",
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE),
          new Rule("[\\w ]+ Error: cannot take logarithm", SqlState.INVALID_ARGUMENT_FOR_LOGARITHM),
          new Rule(
              "[\\w ]+ Error: cannot take square root",
              SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION),
          new Rule(
              "Invalid Input Error: More than one row returned", SqlState.CARDINALITY_VIOLATION),
          new Rule(
              "Binder Error: .*(must appear in the GROUP BY|cannot contain aggregates|aggregate function calls cannot be nested)",
              SqlState.GROUPING_ERROR),
          new Rule("Binder Error: Ambiguous reference to column", SqlState.AMBIGUOUS_COLUMN),
          new Rule("Conversion Error", SqlState.INVALID_TEXT_REPRESENTATION),
          new Rule(
              "Out of Range Error|the number \\S+ fits neither",
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE),
          new Rule(
              "Binder Error: (Referenced column|.* does not have a column named)",
              SqlState.UNDEFINED_COLUMN),
          new Rule(
              "Catalog Error: \\w+ Function|Binder Error: No function matches",
              SqlState.UNDEFINED_FUNCTION),
          new Rule("table \\S+ several source rows", SqlState.CARDINALITY_VIOLATION),
          new Rule("table \\S+ duplicate key", SqlState.UNIQUE_VIOLATION),
          new Rule(".*' is NOT NULL", SqlState.NOT_NULL_VIOLATION),
          new Rule("a table or view named .* already exists", SqlState.DUPLICATE_TABLE),
          new Rule("table \\S+ column .* already exists", SqlState.DUPLICATE_COLUMN),
          new Rule("table \\S+ has no column", SqlState.UNDEFINED_COLUMN),
          new Rule("dataset .* does not exist", SqlState.INVALID_SCHEMA_NAME),
          new Rule("dataset .* already exists", SqlState.DUPLICATE_SCHEMA),
          new Rule("terminating connection", SqlState.ADMIN_SHUTDOWN),
          new Rule("the statement exceeded its timeout", SqlState.QUERY_CANCELED));

  /** The message of a call such as {@code error('22012: division by zero')} in translated SQL. */
  private static final Pattern RAISED_ERROR =
      Pattern.compile(
          "(?s)(?:Invalid Input Error: (?:java.lang.ArithmeticException: )?|Conversion Error: Could not convert string '(?:SQLSTATE |(?=0A000)))"
              + "(\\w{5}): (.*?)(?:' to INT32.*|\\n\\tat .*)?");

  private Errors() {}

  /** Returns the error to show for {@code failure}. An unexpected one is logged and hidden. */
  public static PostgresException translate(RuntimeException failure) {
    return switch (failure) {
      case PostgresException error -> error;
      case DialectException error ->
          new PostgresException(
              SqlState.findByCode(error.getSqlState())
                  .orElse(SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION),
              String.valueOf(error.getMessage()));
      case QueryCancelledException _ ->
          SqlState.QUERY_CANCELED.createError("canceling statement due to user request");
      case LockstepException error -> translateEngineError(error);
      case UncheckedIOException error -> {
        LOG.error("a PostgreSQL request failed", error);
        yield translateEngineError(LockstepException.createIoError(error));
      }
      default -> {
        LOG.error("a PostgreSQL request failed", failure);
        yield SqlState.INTERNAL_ERROR.createError("internal error; the node's log has the cause");
      }
    };
  }

  private static PostgresException translateEngineError(LockstepException error) {
    String message = error.getMessage();
    Matcher raised = RAISED_ERROR.matcher(message);
    Optional<SqlState> raisedState =
        raised.matches()
            ? SqlState.findByCode(Objects.requireNonNull(raised.group(1)))
            : Optional.empty();
    return raisedState.isPresent()
        ? new PostgresException(raisedState.get(), Objects.requireNonNull(raised.group(2)))
        : new PostgresException(chooseState(error), message);
  }

  private static SqlState chooseState(LockstepException error) {
    return switch (error.getCode()) {
      case INVALID_SQL -> refineState(error, SqlState.SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION);
      case INVALID_DATA -> refineState(error, SqlState.DATA_EXCEPTION);
      case LIMIT_EXCEEDED -> refineState(error, SqlState.PROGRAM_LIMIT_EXCEEDED);
      case INVALID_REQUEST, BASE_VERSION_REQUIRED, VERSION_NOT_FOUND ->
          refineState(error, SqlState.INVALID_PARAMETER_VALUE);
      case UNAUTHENTICATED -> refineState(error, SqlState.INVALID_PASSWORD);
      case PERMISSION_DENIED -> SqlState.INSUFFICIENT_PRIVILEGE;
      case TABLE_NOT_FOUND -> refineState(error, SqlState.UNDEFINED_TABLE);
      case CONFLICT, ATTEMPT_DISCARDED -> SqlState.SERIALIZATION_FAILURE;
      case VERSION_EXPIRED -> SqlState.SNAPSHOT_TOO_OLD;
      // Retry loops treat 55000 as success, so a mismatch must have another state.
      case IDEMPOTENCY_KEY_REUSED ->
          error instanceof AlreadyCommittedException
              ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
              : SqlState.INVALID_PARAMETER_VALUE;
      case OVERLOADED -> SqlState.INSUFFICIENT_RESOURCES;
      case UNAVAILABLE -> SqlState.SYSTEM_ERROR;
      case OUTCOME_UNKNOWN -> SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      case DATA_CORRUPTED -> SqlState.DATA_CORRUPTED;
      case INTERNAL -> SqlState.INTERNAL_ERROR;
    };
  }

  private static SqlState refineState(LockstepException error, SqlState defaultState) {
    return STATEMENT_RULES.stream()
        .filter(rule -> rule.pattern().matcher(error.getMessage()).lookingAt())
        .map(Rule::state)
        .findFirst()
        .orElse(defaultState);
  }
}
