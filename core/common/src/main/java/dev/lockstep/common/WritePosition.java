package dev.lockstep.common;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How many writes one process of a bundled store has made durable. A data directory that lacks a
 * reported position is another directory, or an older copy.
 */
public record WritePosition(String processId, long writeCount) {
  /** An unreplicated store reports its position in this header, and clients send it back. */
  public static final String HEADER = "x-lockstep-write-position";

  private static final Pattern FORMAT = Pattern.compile("([0-9a-f-]{36})/([0-9]{1,18})");

  /** Returns empty if {@code header} is no result of {@link #formatHeader}. */
  public static Optional<WritePosition> parseHeader(String header) {
    Matcher parts = FORMAT.matcher(header);
    return parts.matches()
        ? Optional.of(
            new WritePosition(
                requireNonNull(parts.group(1)), Long.parseLong(requireNonNull(parts.group(2)))))
        : Optional.empty();
  }

  public String formatHeader() {
    return processId + "/" + writeCount;
  }

  /** Returns whether {@code other} is of the same process, and not later. */
  public boolean includes(WritePosition other) {
    return processId.equals(other.processId) && writeCount >= other.writeCount;
  }
}
