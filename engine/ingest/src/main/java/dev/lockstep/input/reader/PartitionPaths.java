package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.lockstep.input.value.PartitionText;
import dev.lockstep.parquet.InvalidInputException;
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

  /** Ends the directory that a user loads. The partition columns below it must be in the table. */
  private static final String LOADED_DIRECTORY_END = ".";

  private PartitionPaths() {}

  /** Returns the name of {@code file}, preceded by only the partition directories of its path. */
  public static String getPartitionedName(Path file) {
    return getPartitionedName(file, file);
  }

  /** Like {@link #getPartitionedName(Path)}, for a load of {@code root}, a file or a directory. */
  public static String getPartitionedName(Path file, Path root) {
    Path absolute = file.toAbsolutePath().normalize();
    int rootNameCount = root.toAbsolutePath().normalize().getNameCount();
    StringBuilder directories = new StringBuilder();
    int rootLength = 0;
    for (int i = 0; i < absolute.getNameCount() - 1; i++) {
      String segment = absolute.getName(i).toString();
      if (segment.indexOf('=') > 0) {
        // The JVM replaces the bytes of a file name that it cannot decode.
        if (segment.indexOf('\uFFFD') >= 0) {
          throw createEncodingError(segment);
        }
        directories.append(segment).append('/');
        rootLength = i < rootNameCount ? directories.length() : rootLength;
      }
    }
    return markLoadedDirectory(directories.toString() + absolute.getFileName(), rootLength);
  }

  /** Marks the first {@code directoryLength} characters of {@code path} as the loaded directory. */
  public static String markLoadedDirectory(String path, int directoryLength) {
    String relativePath = path.substring(directoryLength);
    return relativePath.contains("=") && relativePath.contains("/")
        ? path.substring(0, directoryLength) + LOADED_DIRECTORY_END + "/" + relativePath
        : path;
  }

  /** Returns the partition columns of {@code path}, innermost first. */
  public static List<ImpliedColumn> parseColumns(String path) {
    List<String> segments = Splitter.on('/').splitToList(path);
    List<ImpliedColumn> columns = new ArrayList<>();
    boolean isOptional = true;
    for (String directory : segments.subList(0, segments.size() - 1)) {
      isOptional = isOptional && !directory.equals(LOADED_DIRECTORY_END);
      int separatorIndex = directory.indexOf('=');
      if (separatorIndex > 0) {
        String text = unescapeText(directory.substring(separatorIndex + 1));
        PartitionText value = text.equals(NULL_VALUE) ? null : new PartitionText(text);
        columns.addFirst(
            new ImpliedColumn(
                unescapeText(directory.substring(0, separatorIndex)), _ -> value, isOptional));
      }
    }
    return columns;
  }

  /** Unescapes to bytes first, because {@link URLDecoder} would replace malformed UTF-8. */
  private static String unescapeText(String text) {
    String escaped = LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B");
    byte[] bytes =
        URLDecoder.decode(new String(escaped.getBytes(UTF_8), ISO_8859_1), ISO_8859_1)
            .getBytes(ISO_8859_1);
    if (!Utf8.isWellFormed(bytes)) {
      throw createEncodingError(text);
    }
    return new String(bytes, UTF_8);
  }

  private static InvalidInputException createEncodingError(String text) {
    return new InvalidInputException(
        "'%s' in the name of a partition directory is not valid UTF-8".formatted(text));
  }
}
