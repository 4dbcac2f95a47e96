package dev.lockstep.storeserver.s3;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.lockstep.storeserver.request.S3Error;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of an object that a Range header selects. */
record ByteRange(long offset, long length) {
  private static final Pattern HEADER = Pattern.compile("(?i)bytes=(\\d+)?-(\\d+)?");

  /** Returns empty for a header that S3 ignores: absent, malformed or with several ranges. */
  static Optional<ByteRange> parse(@Nullable String header, long objectSize) {
    Matcher matcher = HEADER.matcher(String.valueOf(header));
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String first = matcher.group(1);
    String last = matcher.group(2);
    long start;
    long end = objectSize;
    if (first != null) {
      start = parsePosition(first);
      if (last != null) {
        if (parsePosition(last) < start) {
          return Optional.empty();
        }
        end = Math.min(objectSize - 1, parsePosition(last)) + 1;
      }
    } else if (last != null) {
      start = Math.max(0, objectSize - parsePosition(last));
    } else {
      return Optional.empty();
    }
    if (start >= objectSize) {
      throw new S3Error(
          S3Error.Code.INVALID_RANGE,
          "range '%s' is outside the object's %d bytes".formatted(header, objectSize));
    }
    return Optional.of(new ByteRange(start, end - start));
  }

  /** RFC 9110 allows any number of digits. */
  private static long parsePosition(String digits) {
    return requireNonNullElse(Longs.tryParse(digits), Long.MAX_VALUE);
  }

  String formatContentRange(long objectSize) {
    return "bytes " + offset + "-" + (offset + length - 1) + "/" + objectSize;
  }
}
