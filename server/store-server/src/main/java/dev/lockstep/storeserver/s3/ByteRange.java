package dev.lockstep.storeserver.s3;

import dev.lockstep.storeserver.request.S3Error;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of an object that a Range header selects. */
record ByteRange(long offset, long length) {
  private static final Pattern HEADER = Pattern.compile("bytes=(\\d{1,18})?-(\\d{1,18})?");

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
      start = Long.parseLong(first);
      if (last != null) {
        if (Long.parseLong(last) < start) {
          return Optional.empty();
        }
        end = Math.min(objectSize, Long.parseLong(last) + 1);
      }
    } else if (last != null) {
      start = Math.max(0, objectSize - Long.parseLong(last));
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

  String formatContentRange(long objectSize) {
    return "bytes " + offset + "-" + (offset + length - 1) + "/" + objectSize;
  }
}
