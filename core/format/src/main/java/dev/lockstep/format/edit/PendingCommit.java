package dev.lockstep.format.edit;

import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.ledger.LedgerEditor;
import dev.lockstep.format.pack.PackWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A commit between {@link HeadEditor#startCommit} and {@link HeadEditor#finishCommit}. Not
 * thread-safe.
 */
public final class PendingCommit {
  final KeyedChanges commit;
  final long version;
  final LedgerEditor ledger;
  final List<EmbeddedFile> files = new ArrayList<>();
  final PackWriter.Mark mark;
  private final Function<PendingCommit, CommitEditor> applier;

  /** Whether no other commit was pending at the same time. */
  boolean isAlone;

  /** Null until the changes have been applied below the dataset tree. */
  @Nullable CommitEditor editor;

  @Nullable RuntimeException failure;

  PendingCommit(
      KeyedChanges commit,
      long version,
      LedgerEditor ledger,
      PackWriter.Mark mark,
      Function<PendingCommit, CommitEditor> applier) {
    this.commit = commit;
    this.version = version;
    this.ledger = ledger;
    this.mark = mark;
    this.applier = applier;
  }

  /**
   * Writes everything below the dataset tree. Any thread may call it, while other commits start and
   * finish. {@link HeadEditor#finishCommit} throws its failure.
   */
  public void applyChanges() {
    try {
      editor = applier.apply(this);
    } catch (RuntimeException e) {
      failure = e;
    }
  }
}
