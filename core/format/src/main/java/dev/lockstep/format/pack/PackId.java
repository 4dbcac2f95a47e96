package dev.lockstep.format.pack;

import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The name of a metadata object. Sequences increase across epochs; the epoch tells a published pack
 * from a fenced one with the same sequence.
 *
 * @param checkpoint true for the long-lived object that holds nodes moved out of older packs
 */
public record PackId(boolean checkpoint, long epoch, long sequence) {
  /** No sequencer has this epoch, so a provisional reference never equals a stored one. */
  public static final long PROVISIONAL_EPOCH = Long.MAX_VALUE >> 1;

  /** The directory of all metadata objects. Its keys sort by sequence. */
  public static final String ROOT = "metadata/";

  private static final String PACK_SUFFIX = ".pack";
  private static final String CHECKPOINT_SUFFIX = ".checkpoint";
  private static final int SEQUENCE_START = ROOT.length();
  private static final int EPOCH_START = SEQUENCE_START + 17;
  private static final int SUFFIX_START = EPOCH_START + 16;

  /** Returns whether this names uncommitted nodes, whose sequence has no order with later packs. */
  public boolean isProvisional() {
    return epoch == PROVISIONAL_EPOCH;
  }

  /** Returns the id of the checkpoint that is written together with this pack. */
  public PackId toCheckpoint() {
    return new PackId(true, epoch, sequence);
  }

  public String getObjectKey() {
    HexFormat hex = HexFormat.of();
    return ROOT
        + hex.toHexDigits(sequence)
        + "-"
        + hex.toHexDigits(epoch)
        + (checkpoint ? CHECKPOINT_SUFFIX : PACK_SUFFIX);
  }

  /** Returns the id in {@code objectKey}, or empty if it is not the key of a metadata object. */
  public static Optional<PackId> parse(String objectKey) {
    boolean isCheckpoint = objectKey.startsWith(CHECKPOINT_SUFFIX, SUFFIX_START);
    String suffix = isCheckpoint ? CHECKPOINT_SUFFIX : PACK_SUFFIX;
    if (objectKey.length() != SUFFIX_START + suffix.length()
        || !objectKey.startsWith(ROOT)
        || !objectKey.endsWith(suffix)
        || objectKey.charAt(EPOCH_START - 1) != '-') {
      return Optional.empty();
    }
    long sequence = parseNumber(objectKey, SEQUENCE_START);
    long epoch = parseNumber(objectKey, EPOCH_START);
    return sequence < 0 || epoch < 0
        ? Optional.empty()
        : Optional.of(new PackId(isCheckpoint, epoch, sequence));
  }

  /** Returns a negative number unless 16 lowercase hexadecimal digits follow {@code start}. */
  private static long parseNumber(String objectKey, int start) {
    long number = 0;
    for (int index = start; index < start + 16; index++) {
      char digit = objectKey.charAt(index);
      if ((digit < '0' || digit > '9') && (digit < 'a' || digit > 'f')) {
        return -1;
      }
      number = (number << 4) | HexFormat.fromHexDigit(digit);
    }
    return number;
  }

  // Every lookup of a node calls these, and the generated ones go through method handles.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackId that
        && sequence == that.sequence
        && epoch == that.epoch
        && checkpoint == that.checkpoint;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(sequence);
  }
}
