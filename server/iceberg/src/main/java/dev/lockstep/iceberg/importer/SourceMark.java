package dev.lockstep.iceberg.importer;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says in {@link DataFile#sourceUri} which source file an entry has rows of, so that a table is its
 * own record of what has been imported.
 *
 * @param identity see {@link SourceFile#computeIdentity}
 * @param rowCount the live rows of the source file, which a copy can divide among several entries
 */
record SourceMark(String identity, long rowCount) {
  private static final Pattern FORM = Pattern.compile("#iceberg:([\\w-]+):(\\d{1,18})$");

  static Optional<SourceMark> find(FileEntry entry) {
    return entry
        .content()
        .findRows()
        .map(file -> FORM.matcher(file.sourceUri()))
        .filter(Matcher::find)
        .map(
            match ->
                new SourceMark(
                    requireNonNull(match.group(1)),
                    Long.parseLong(requireNonNull(match.group(2)))));
  }

  /** A file in place has {@code uri} as its location already. */
  DataFile markFile(DataFile file, String uri) {
    return file.withSourceUri(
        (file.location().isImported() ? "" : uri) + "#iceberg:" + identity + ":" + rowCount);
  }
}
