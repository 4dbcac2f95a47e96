package dev.lockstep.input;

import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Refuses the files of table formats. Only a table's log tells which files and rows are current,
 * and what their columns are called. Thread-safe.
 */
public final class TransactionLogs {
  private static final List<String> TABLE_LOG_NAMES = List.of("_delta_log", ".hoodie");

  /** Spark's streaming sink leaves uncommitted files, but each committed one stands alone. */
  private static final List<String> LOG_NAMES =
      Stream.concat(TABLE_LOG_NAMES.stream(), Stream.of("_spark_metadata")).toList();

  private static final String ERROR_SUFFIX =
      "whose files can hold deleted rows and former column names; read that table with an engine that supports its format, write the result as plain Parquet files to another directory, and load those";

  private final Function<String, Stream<String>> lister;
  private final Set<String> checkedDirectories = ConcurrentHashMap.newKeySet();

  /** {@code lister} returns the entries of a directory, or none if it does not exist. */
  public TransactionLogs(Function<String, Stream<String>> lister) {
    this.lister = lister;
  }

  /** Refuses an absolute path or URI inside a table. That of a directory ends with a slash. */
  public void checkAncestors(String path) {
    String child = path;
    while (child.length() > 1) {
      String parent = child.substring(0, child.lastIndexOf('/', child.length() - 2) + 1);
      if (parent.isEmpty() || parent.endsWith("://")) {
        return;
      }
      for (String name : path.endsWith("/") ? LOG_NAMES : TABLE_LOG_NAMES) {
        String log = parent + name + "/";
        if (checkedDirectories.add(log) && lister.apply(log).findAny().isPresent()) {
          throw createError(parent + name);
        }
      }
      if (child.endsWith("/data/")
          && checkedDirectories.add(parent + "metadata/")
          && lister.apply(parent + "metadata/").anyMatch(name -> name.endsWith(".metadata.json"))) {
        throw createError(parent + "metadata"); // Iceberg
      }
      child = parent;
    }
  }

  /** Refuses a path below a loaded directory that is part of a log. */
  static void checkSegments(List<String> segments) {
    if (segments.stream().anyMatch(LOG_NAMES::contains)) {
      throw createError(String.join("/", segments));
    }
  }

  /**
   * Refuses a data file of an Iceberg table, whose metadata may be anywhere. Iceberg identifies
   * columns by their field ids, so the names in the file may since have changed.
   */
  public static void checkFooter(String uri, ParquetFooter footer) {
    if (footer.findProperty("iceberg.schema").isPresent()
        || (uri.contains("/data/")
            && footer.getColumns().stream()
                .allMatch(column -> column.getElement().isSetField_id()))) {
      throw new InvalidInputException(
          "'%s' has the field ids of an Iceberg table, %s".formatted(uri, ERROR_SUFFIX));
    }
  }

  private static InvalidInputException createError(String log) {
    return new InvalidInputException(
        "the files belong to a table with the transaction log '%s', %s"
            .formatted(log, ERROR_SUFFIX));
  }
}
