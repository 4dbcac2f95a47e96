package dev.lockstep.duckdb;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.nio.file.Path;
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

  private final String directory;
  private final long memoryLimitBytes;

  ErrorTranslator(Path directory, long memoryLimitBytes) {
    this.directory = directory.toString();
    this.memoryLimitBytes = memoryLimitBytes;
  }

  LockstepException translate(Exception error) {
    String cause = ARROW_WRAPPER.matcher(String.valueOf(error.getMessage())).replaceFirst("$1");
    String message = GENERATED_TEXT.matcher(cause).replaceAll("");
    if (message.startsWith("Out of Memory Error")) {
      return new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement exceeded the node's query memory limit of %d MiB; read or aggregate fewer rows"
              .formatted(memoryLimitBytes >> 20),
          error);
    }
    if (USER_ERROR.matcher(message).lookingAt() && !message.contains(directory)) {
      return new LockstepException(ErrorCode.INVALID_SQL, message, error);
    }
    LOG.warn("DuckDB failed", error);
    return message.startsWith("IO Error")
        ? new LockstepException(
            ErrorCode.UNAVAILABLE,
            "reading or writing the node's local disk failed; retry the statement",
            error)
        : new LockstepException(
            ErrorCode.INTERNAL,
            "the statement failed inside the SQL engine; the node's log has the cause",
            error);
  }
}
