package dev.lockstep.postgres.session;

import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The format codes of a Bind message: none for all text, one for all values, or one for each. */
record Formats(List<Boolean> binaryFlags) {
  static final Formats TEXT = new Formats(List.of());

  static Formats read(Message message) {
    List<Boolean> binaryFlags = new ArrayList<>();
    for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
      int code = message.readUnsignedShort();
      if (code > 1) {
        throw SqlState.PROTOCOL_VIOLATION.createError("format code %d is not 0 or 1", code);
      }
      binaryFlags.add(code == 1);
    }
    return new Formats(binaryFlags);
  }

  void checkValueCount(int valueCount) {
    if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "Bind has %d formats for %d values", binaryFlags.size(), valueCount);
    }
  }

  boolean isBinary(int index) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
  }
}
