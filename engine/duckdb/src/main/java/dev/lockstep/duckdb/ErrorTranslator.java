package dev.lockstep.duckdb;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns DuckDB's errors into errors that are safe to show: no paths and no generated SQL. */
public final class ErrorTranslator {
  /** Starts every name that the engine generates. Users' identifiers may not contain it. */
  public static final String INTERNAL_PREFIX = "__lockstep_";

  private static final Logger LOG = LoggerFactory.getLogger(ErrorTranslator.class);
  private static final Pattern USER_ERROR =
      Pattern.compile(
          "(Parser|Syntax|Binder|Catalog|Conversion|Invalid Input|Out of Range|Not implemented"
              + "|Mismatch Type|Invalid type|Invalid|Divide by Zero|Decimal|Constraint|Parameter"
              + " Not Allowed|Parameter Not Resolved|Missing Extension) Error",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern GENERATED_TEXT =
      Pattern.compile(
          "\\s+LINE \\d+: (?s:.*)| when casting from source column \"?c\\d+\"?|"
              + INTERNAL_PREFIX
              + "\\w*");

  private static final Pattern ARROW_WRAPPER =
      Pattern.compile("(?s)^\\[errno [^{]*\\{errno=-?\\d+, message=(.*)}$");

  /** DuckDB expects a JSON value to be valid, but earlier releases stored unpaired surrogates. */
  private static final Pattern MALFORMED_JSON_WRAPPER =
      Pattern.compile(
          "^INTERNAL Error: Scalar function \\S+ threw an execution error, [^.]*\\. Error: "
              + "(?:Invalid Input Error: )?(Malformed JSON[^\\n]*)(?s:.*)");

  private static final String AUTHENTICATION_ERROR =
      "Invalid Input Error: Computed AES tag differs";

  private static final Pattern VALUE_FREE_PREFIX =
      Pattern.compile("[A-Za-z ]{1,40} Error: [A-Za-z_ ]{0,200}");
  private static final Pattern SYSTEM_ERROR =
      Pattern.compile(
          "No space left on device|Disk quota exceeded|Input/output error|Permission denied"
              + "|No such file or directory|Too many open files|Read-only file system");

  private ErrorTranslator() {}

  static LockstepException translateError(String error, InstanceSettings settings) {
    String message = removeGeneratedText(error);
    if (isOutOfMemory(error)) {
      return message.contains("max_temp_directory_size")
          ? createLimitError("spill", settings.getSpillLimitBytes())
          : translateExit(ExitCause.MEMORY, settings);
    }
    if (message.startsWith("Serialization Error: Cannot copy BoundSubqueryExpression")) {
      return new LockstepException(
          ErrorCode.INVALID_SQL,
          "a subquery is not supported in this position, such as the key of a RANGE frame; compute it in the FROM clause");
    }
    if (message.startsWith("Serialization Error: Serialized JSON exceeds the maximum nesting")) {
      return new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement is nested too deeply; group a long chain of operators with parentheses");
    }
    boolean isSpillFileDamaged = message.contains(AUTHENTICATION_ERROR);
    if (USER_ERROR.matcher(message).lookingAt()
        && !isSpillFileDamaged
        && !message.contains(settings.directory().toString())) {
      return new LockstepException(ErrorCode.INVALID_SQL, message);
    }
    LOG.warn("DuckDB failed: {}", redactValues(message));
    return message.startsWith("IO Error")
            || SYSTEM_ERROR.matcher(message).find()
            || isSpillFileDamaged
        ? new LockstepException(
            ErrorCode.UNAVAILABLE,
            "reading or writing the node's local disk failed; retry the statement")
        : new LockstepException(
            ErrorCode.INTERNAL,
            "the statement failed inside the SQL engine; the node's log has the cause");
  }

  /** Returns whether {@code error} reports the memory or spill limit, which statements share. */
  static boolean isOutOfMemory(String error) {
    return removeGeneratedText(error).startsWith("Out of Memory Error");
  }

  private static String removeGeneratedText(String error) {
    String message = ARROW_WRAPPER.matcher(error).replaceFirst("$1");
    message = MALFORMED_JSON_WRAPPER.matcher(message).replaceFirst("Invalid Input Error: $1");
    return GENERATED_TEXT.matcher(message).replaceAll("");
  }

  /** Returns the words of {@code message} before anything that could be, or enclose, a value. */
  static String redactValues(String message) {
    Matcher prefix = VALUE_FREE_PREFIX.matcher(message);
    Matcher systemError = SYSTEM_ERROR.matcher(message);
    return (prefix.lookingAt() ? prefix.group() : "")
        + (systemError.find() ? "... " + systemError.group() : "...");
  }

  static LockstepException translateExit(ExitCause cause, InstanceSettings settings) {
    return switch (cause) {
      case MEMORY, KILLED -> createLimitError("memory", settings.memoryLimitBytes());
      case CRASH ->
          new LockstepException(
              ErrorCode.INTERNAL,
              "the statement crashed the SQL engine, which is a defect of DuckDB; rewrite the statement");
      case STOPPED ->
          new LockstepException(
              ErrorCode.UNAVAILABLE,
              "the SQL engine restarted while the statement ran; retry the statement");
    };
  }

  private static LockstepException createLimitError(String resource, long limitBytes) {
    return new LockstepException(
        ErrorCode.LIMIT_EXCEEDED,
        "the statement exceeded the node's query %s limit of %d MiB; read or aggregate fewer rows"
            .formatted(resource, limitBytes >> 20));
  }
}
