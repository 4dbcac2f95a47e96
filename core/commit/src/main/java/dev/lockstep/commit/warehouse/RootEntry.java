package dev.lockstep.commit.warehouse;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.proto.WitnessSetRecord;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.root.RootPointer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root pointer as the catalog holds it.
 *
 * @param witnesses null until a sequencer enables them; every later swap keeps them. Since they are
 *     part of this entry, no node can read or swap the pointer without learning of them.
 * @param storePositions the writes that a bundled store had made at the swap. A copy of its objects
 *     or an older disk lacks them.
 */
public record RootEntry(
    RootPointer pointer,
    @Nullable WitnessSet witnesses,
    List<WritePosition> storePositions,
    Revision revision) {
  public static final String PATH = "/root";

  /** Reads the root pointer linearizably. */
  public static RootEntry readLatest(Catalog catalog) {
    Entry entry =
        catalog
            .read(PATH)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        "the catalog has no root pointer; run `lockstep catalog restore`"));
    WitnessSetRecord record = Messages.parse(WitnessSetRecord.parser(), entry.value());
    return new RootEntry(
        RootPointer.fromBytes(entry.value()),
        parseWitnesses(record),
        WritePosition.parseList(record.getStorePositions()),
        entry.revision());
  }

  private static @Nullable WitnessSet parseWitnesses(WitnessSetRecord record) {
    if (record.getWitnessIdsCount() > 0) {
      return new WitnessSet(
          record.getIncarnation(), record.getWitnessIdsList(), record.getPreviousWitnessIdsList());
    }
    return record.getWitnessCount() == 0
        ? null
        : new WitnessSet(record.getIncarnation(), record.getWitnessCount());
  }

  /** Returns false while an earlier release can still open the warehouse. */
  public static boolean hasCurrentFormat(Catalog catalog) {
    ByteString value = catalog.read(PATH).orElseThrow().value();
    return Messages.parse(RootProtos.RootPointer.parser(), value).getFormatVersion()
        == FormatVersion.CURRENT;
  }

  /** Returns the compare-and-swap from this entry to {@code next}. */
  public Operation createSwap(RootPointer next, @Nullable WitnessSet nextWitnesses) {
    return new Operation.Update(PATH, revision, encodeEntry(next, nextWitnesses, storePositions));
  }

  /** Returns the update of the store positions alone. It keeps the entry's format version. */
  public static Operation createPositionUpdate(Catalog catalog, List<WritePosition> positions) {
    Entry entry = catalog.read(PATH).orElseThrow();
    WitnessSetRecord record =
        Messages.parse(WitnessSetRecord.parser(), entry.value()).toBuilder()
            .setStorePositions(WritePosition.formatList(positions))
            .build();
    return new Operation.Update(PATH, entry.revision(), record.toByteString());
  }

  public RootEntry withStorePositions(List<WritePosition> positions) {
    return new RootEntry(pointer, witnesses, positions, revision);
  }

  static ByteString encodeEntry(
      RootPointer next, @Nullable WitnessSet nextWitnesses, List<WritePosition> storePositions) {
    WitnessSetRecord.Builder record =
        WitnessSetRecord.newBuilder().setStorePositions(WritePosition.formatList(storePositions));
    if (nextWitnesses != null) {
      record
          .setIncarnation(nextWitnesses.incarnation())
          .setWitnessCount(nextWitnesses.ids().size())
          .addAllWitnessIds(nextWitnesses.ids())
          .addAllPreviousWitnessIds(nextWitnesses.previousIds());
    }
    return next.toBytes().concat(record.build().toByteString());
  }
}
