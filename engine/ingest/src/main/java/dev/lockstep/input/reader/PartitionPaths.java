package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads the Hive-style {@code name=value} directories in which Spark, pandas and polars store
 * partition columns.
 */
public final class PartitionPaths {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  private PartitionPaths() {}

  /** Returns the name of {@code file}, preceded by only the partition directories of its path. */
  public static String getPartitionedName(Path file) {
    Path absolute = file.toAbsolutePath().normalize();
    List<String> segments = new ArrayList<>();
    for (int i = 0; i < absolute.getNameCount(); i++) {
      String segment = absolute.getName(i).toString();
      if (segment.indexOf('=') > 0 || i == absolute.getNameCount() - 1) {
        segments.add(segment);
      }
    }
    return String.join("/", segments);
  }

  /** Returns the partition columns of {@code path}, innermost first. */
  public static List<ImpliedColumn> parseColumns(String path) {
    List<String> segments = Splitter.on('/').splitToList(path);
    List<ImpliedColumn> columns = new ArrayList<>();
    for (String directory : segments.subList(0, segments.size() - 1).reversed()) {
      int separatorIndex = directory.indexOf('=');
      if (separatorIndex > 0) {
        String text = unescapeText(directory.substring(separatorIndex + 1));
        String value = text.equals(NULL_VALUE) ? null : text;
        columns.add(
            new ImpliedColumn(
                unescapeText(directory.substring(0, separatorIndex)),
                _ -> value,
                /* isOptional= */ true));
      }
    }
    return columns;
  }

  private static String unescapeText(String text) {
    return URLDecoder.decode(
        LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
  }
}
