package dev.lockstep.format.edit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.ledger.LedgerEditor;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A commit between {@link HeadEditor#startCommit} and {@link HeadEditor#finishCommit}. It builds on
 * the results of the pending commits to its datasets, assuming that those will finish.
 */
public final class PendingCommit {
  /**
   * Where a commit writes, and the latest root when it started.
   *
   * @param packVersion the first version of {@code pack}
   * @param ledger the commit's own nested editor
   * @param storedHead the head that the batch of {@code state} started from
   */
  record Base(
      PackWriter pack,
      long packVersion,
      BatchState state,
      LedgerEditor ledger,
      @Nullable NodeRef storedHead) {}

  /**
   * One application of the changes. It has either an editor or a failure.
   *
   * @param inputs the datasets that it took from pending commits instead of {@code state}
   * @param outputs {@code inputs} with its own changes
   */
  record Result(
      BatchState state,
      PackWriter writer,
      List<EmbeddedFile> files,
      Map<String, Dataset> inputs,
      Map<String, Dataset> outputs,
      @Nullable CommitEditor editor,
      @Nullable RuntimeException failure) {}

  final KeyedChanges commit;
  final long version;
  final Set<String> datasets;

  /**
   * The previous pending commit of each dataset. Filled at the start, and cleared at the finish.
   */
  final Map<String, PendingCommit> predecessors = new HashMap<>();

  private final Base initialBase;
  private final NodeReader source;
  private final Consumer<Snapshot> precondition;
  private volatile @Nullable Result result;

  PendingCommit(
      KeyedChanges commit,
      long version,
      Set<String> datasets,
      Base base,
      NodeReader source,
      Consumer<Snapshot> precondition) {
    this.commit = commit;
    this.version = version;
    this.datasets = datasets;
    this.initialBase = base;
    this.source = source;
    this.precondition = precondition;
  }

  /** Returns whether all earlier commits to its datasets have a result. */
  public boolean isReady() {
    for (PendingCommit predecessor : predecessors.values()) {
      if (!predecessor.hasResult()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@link #applyChanges} has ended. Thread-safe. */
  public boolean hasResult() {
    return result != null;
  }

  /** Returns whether later commits to its datasets may have seen its changes. Thread-safe. */
  public boolean isApplied() {
    Result current = result;
    return current != null && current.editor != null;
  }

  /**
   * Writes everything below the dataset tree. Any thread may call it once the commit {@link
   * #isReady}, while other commits start and finish. {@link HeadEditor#finishCommit} throws its
   * failure.
   */
  public void applyChanges() {
    Map<String, Dataset> inputs = new HashMap<>();
    predecessors.forEach(
        (key, predecessor) ->
            inputs.putAll(Maps.filterKeys(predecessor.getResult().outputs, key::equals)));
    applyTo(initialBase, inputs);
  }

  /** Replaces the result with one that depends on no pending commit. */
  void applyAgain(Base latest) {
    getResult().writer.discardNodes();
    applyTo(latest, Map.of());
  }

  private void applyTo(Base base, Map<String, Dataset> inputs) {
    PackWriter writer = base.pack.openNested();
    List<EmbeddedFile> files = new ArrayList<>();
    try {
      precondition.accept(
          base.state.openSnapshot(writer.openScope(PackWriter.SHARED_SCOPE, source), inputs));
      var editor =
          new CommitEditor(writer, source, base.state, version, base.packVersion, base.ledger);
      AttachedPack attached = commit.attachedPack();
      editor.applyChanges(
          attached == null
              ? commit.changeSet()
              : attached.embedFiles(commit.changeSet(), writer, files),
          inputs,
          base.storedHead);
      Map<String, Dataset> outputs = new HashMap<>(inputs);
      editor
          .getChangedDatasets()
          .forEach((key, dataset) -> dataset.ifPresent(changed -> outputs.put(key, changed)));
      result = new Result(base.state, writer, files, inputs, outputs, editor, null);
    } catch (RuntimeException e) {
      result = new Result(base.state, writer, files, inputs, inputs, null, e);
    }
  }

  Result getResult() {
    return requireNonNull(result, "applyChanges has not ended");
  }

  NodeWriter openSharedWriter() {
    return getResult().writer.openScope(PackWriter.SHARED_SCOPE, source);
  }

  /**
   * Returns whether the result, even a failure, started from other datasets than those of {@code
   * latest}.
   */
  boolean isStale(BatchState latest) {
    Result current = getResult();
    NodeReader reader = openSharedWriter();
    Snapshot assumed = current.state.openSnapshot(reader, current.inputs);
    Snapshot actual = latest.openSnapshot(reader, Map.of());
    return datasets.stream()
        .anyMatch(key -> !assumed.findDataset(key).equals(actual.findDataset(key)));
  }
}
