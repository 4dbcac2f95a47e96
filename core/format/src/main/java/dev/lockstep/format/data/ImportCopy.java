package dev.lockstep.format.data;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the rewrite of a file that Iceberg readers cannot use in place, such as an imported one. It
 * is shared by the exports of all versions in which the table has that file entry and schema.
 */
public record ImportCopy(long tableId, int schemaId, long entryId) {
  /** The directory of all copies. */
  public static final String ROOT = ExportPrefix.ROOT + "imports/";

  private static final Pattern OBJECT_KEY =
      Pattern.compile(ROOT + "(\\d{1,18})/(\\d{1,9})/(\\d{1,18})\\.parquet");

  /** Returns empty if {@code objectKey} is no result of {@link #getObjectKey}. */
  public static Optional<ImportCopy> parseKey(String objectKey) {
    Matcher matcher = OBJECT_KEY.matcher(objectKey);
    return matcher.matches()
        ? Optional.of(
            new ImportCopy(
                Long.parseLong(requireNonNull(matcher.group(1))),
                Integer.parseInt(requireNonNull(matcher.group(2))),
                Long.parseLong(requireNonNull(matcher.group(3)))))
        : Optional.empty();
  }

  public String getObjectKey() {
    return ROOT + tableId + "/" + schemaId + "/" + entryId + ".parquet";
  }
}
