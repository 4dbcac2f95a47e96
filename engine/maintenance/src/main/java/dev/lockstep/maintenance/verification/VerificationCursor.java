package dev.lockstep.maintenance.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files that an interrupted verification has found intact. It walks the metadata from new packs
 * to old ones, and checks the files of several packs together, in the order of their keys. Packs
 * never change, so a later walk can skip those files. The client holds the cursor, so a run that
 * does not ask to resume trusts no earlier one.
 *
 * @param firstSequence the newest pack that the walk has seen
 * @param batchSequence the files of all later packs, up to {@code firstSequence}, are intact
 * @param lastSequence in the packs from {@code batchSequence} down to this one, the files up to
 *     {@code lastKey} are
 */
public record VerificationCursor(
    long firstSequence, long batchSequence, long lastSequence, String lastKey) {
  public static final VerificationCursor START = new VerificationCursor(-1, -1, 0, "");

  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  /** Returns whether the object {@code key}, as the pack {@code sequence} needs it, is intact. */
  boolean covers(long sequence, String key) {
    return sequence <= firstSequence
        && (sequence > batchSequence || (sequence >= lastSequence && key.compareTo(lastKey) <= 0));
  }

  /**
   * Returns a cursor that covers only what this one or {@code reached} does, and never falls
   * behind. A resumed walk starts again at the newest pack, so it keeps this cursor's start.
   */
  VerificationCursor advanceTo(VerificationCursor reached) {
    if (equals(START)) {
      return reached;
    }
    return reached.batchSequence < batchSequence || reached.lastKey.compareTo(lastKey) > 0
        ? new VerificationCursor(
            firstSequence,
            Math.min(batchSequence, reached.batchSequence),
            reached.lastSequence,
            reached.lastKey)
        : this;
  }

  public String format() {
    return "%d.%d.%d.%s"
        .formatted(
            firstSequence, batchSequence, lastSequence, ENCODING.encode(lastKey.getBytes(UTF_8)));
  }

  public static VerificationCursor parse(String text) {
    List<String> parts = Splitter.on('.').splitToList(text);
    List<Long> sequences =
        parts.stream().limit(3).flatMap(part -> Stream.ofNullable(Longs.tryParse(part))).toList();
    if (parts.size() != 4 || sequences.size() != 3 || !ENCODING.canDecode(parts.getLast())) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "resume='%s' is not the cursor of a verification's progress".formatted(text));
    }
    return new VerificationCursor(
        sequences.get(0),
        sequences.get(1),
        sequences.get(2),
        new String(ENCODING.decode(parts.getLast()), UTF_8));
  }
}
