package dev.lockstep.input;

import dev.lockstep.parquet.InvalidInputException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Refuses the directories of table formats, which also hold replaced and uncommitted files. */
public final class TransactionLogs {
  private static final List<String> LOG_NAMES = List.of("_delta_log", ".hoodie", "_spark_metadata");

  private final Function<String, Stream<String>> lister;
  private final Set<String> checkedDirectories = new HashSet<>();

  /** {@code lister} returns the entries of a directory, or none if it does not exist. */
  public TransactionLogs(Function<String, Stream<String>> lister) {
    this.lister = lister;
  }

  /** Refuses {@code directory}, an absolute path or URI that ends with a slash, inside a table. */
  public void checkAncestors(String directory) {
    String child = directory;
    while (child.length() > 1) {
      String parent = child.substring(0, child.lastIndexOf('/', child.length() - 2) + 1);
      if (parent.isEmpty() || parent.endsWith("://")) {
        return;
      }
      if (checkedDirectories.add(parent)) {
        for (String name : LOG_NAMES) {
          if (lister.apply(parent + name + "/").findAny().isPresent()) {
            throw createError(parent + name);
          }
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

  private static InvalidInputException createError(String log) {
    return new InvalidInputException(
        "the directory has the transaction log '%s', so not all of its files are current; list the current files instead"
            .formatted(log));
  }
}
