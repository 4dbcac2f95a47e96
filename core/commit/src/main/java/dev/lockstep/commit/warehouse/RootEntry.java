package dev.lockstep.commit.warehouse;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.RootPointer;

/** The root pointer as the catalog holds it. */
public record RootEntry(RootPointer pointer, Revision revision) {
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
    return new RootEntry(RootPointer.fromBytes(entry.value()), entry.revision());
  }

  /** Returns the compare-and-swap from this entry to {@code next}. */
  public Operation createSwap(RootPointer next) {
    return new Operation.Update(PATH, revision, next.toBytes());
  }
}
