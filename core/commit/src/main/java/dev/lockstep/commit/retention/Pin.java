package dev.lockstep.commit.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client's handle on a pinned version. The id encodes the version, so a pin takes no space of its
 * own.
 */
public record Pin(long version) {
  private static final Pattern ID = Pattern.compile("pin-(\\d{1,18})-[0-9a-f]{8}");

  public String getId() {
    return "pin-"
        + version
        + "-"
        + HexFormat.of().toHexDigits(Checksums.compute(Longs.toByteArray(version)));
  }

  static Pin parse(String id) {
    Matcher matcher = ID.matcher(id);
    if (matcher.matches()) {
      Pin pin = new Pin(Long.parseLong(requireNonNull(matcher.group(1))));
      if (pin.getId().equals(id)) {
        return pin;
      }
    }
    throw new LockstepException(
        ErrorCode.VERSION_NOT_FOUND, "pin '%s' does not exist".formatted(id));
  }
}
