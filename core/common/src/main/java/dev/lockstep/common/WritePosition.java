package dev.lockstep.common;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * How many writes one process of a bundled store has made durable. A data directory that lacks a
 * reported position is another directory, or an older copy. A replicated store reports its id with
 * a count of 0, because its members check each other's disks.
 */
public record WritePosition(String processId, long writeCount) {
  /** The store reports its position in this header, and clients send it back. */
  public static final String HEADER = "x-lockstep-write-position";

  private static final Pattern FORMAT = Pattern.compile("([0-9a-f-]{36})/([0-9]{1,18})");

  /** Returns the positions in a result of {@link #formatList}, and none for any other text. */
  public static List<WritePosition> parseList(String text) {
    return FORMAT
        .matcher(text)
        .results()
        .map(
            parts ->
                new WritePosition(
                    requireNonNull(parts.group(1)), Long.parseLong(requireNonNull(parts.group(2)))))
        .toList();
  }

  public static String formatList(List<WritePosition> positions) {
    return positions.stream()
        .map(position -> position.processId + "/" + position.writeCount)
        .collect(Collectors.joining(","));
  }

  /** Returns whether {@code other} is of the same process, and not later. */
  public boolean includes(WritePosition other) {
    return processId.equals(other.processId) && writeCount >= other.writeCount;
  }
}
