package dev.lockstep.format.edit;

import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.ledger.LedgerEditor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One commit of {@link HeadEditor#applyAll}, and its result. Not thread-safe. */
public final class GroupMember {
  final KeyedChanges commit;
  final long version;
  final LedgerEditor ledger;
  final List<EmbeddedFile> files = new ArrayList<>();

  /** Null until the changes have been applied below the dataset tree. */
  @Nullable CommitEditor editor;

  @Nullable RuntimeException failure;

  GroupMember(KeyedChanges commit, long version, LedgerEditor ledger) {
    this.commit = commit;
    this.version = version;
    this.ledger = ledger;
  }

  /** Returns the version of the commit, or throws the exception that kept it out of the batch. */
  public long getVersion() {
    if (failure != null) {
      throw failure;
    }
    return version;
  }
}
