package dev.lockstep.format.pack;

import com.google.common.primitives.Longs;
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
        + (checkpoint ? ".checkpoint" : ".pack");
  }

  /** Returns the id in {@code objectKey}, or empty if it is not the key of a metadata object. */
  public static Optional<PackId> parse(String objectKey) {
    if (!objectKey.startsWith(ROOT) || objectKey.length() <= SUFFIX_START) {
      return Optional.empty();
    }
    Long sequence = Longs.tryParse(objectKey.substring(SEQUENCE_START, EPOCH_START - 1), 16);
    Long epoch = Longs.tryParse(objectKey.substring(EPOCH_START, SUFFIX_START), 16);
    if (sequence == null || epoch == null) {
      return Optional.empty();
    }
    // The comparison rejects signs, upper case and unknown suffixes.
    return Optional.of(new PackId(objectKey.endsWith(".checkpoint"), epoch, sequence))
        .filter(id -> id.getObjectKey().equals(objectKey));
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
