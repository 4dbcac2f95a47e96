package dev.lockstep.format.change;

import java.util.List;

/** What a commit read at {@code baseVersion}. A later change to any of it is a conflict. */
public record ReadSet(long baseVersion, List<TableRead> reads, List<DefinitionRead> definitions) {
  /** The read set of a commit that read nothing. */
  public static final ReadSet EMPTY = new ReadSet(0, List.of());

  public ReadSet {
    reads = List.copyOf(reads);
    definitions = List.copyOf(definitions);
  }

  /** Creates a read set of rows only. */
  public ReadSet(long baseVersion, List<TableRead> reads) {
    this(baseVersion, reads, List.of());
  }

  /** Returns whether a read depends on an unpublished version of another epoch. */
  public boolean hasPendingBaseOutside(long epoch) {
    for (TableRead read : reads) {
      if (read.pendingBase() != null && read.pendingBase().epoch() != epoch) {
        return true;
      }
    }
    return false;
  }

  /** Returns the message that refuses a commit with these reads because of {@code conflict}. */
  public String formatRefusal(String conflict) {
    return "%s, after base version %d; read again and commit with a new key"
        .formatted(conflict, baseVersion);
  }
}
