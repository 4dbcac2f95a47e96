package dev.lockstep.format.edit;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A finished batch. Its parts are computed on request, so that the serial section need not.
 * Thread-safe.
 */
public final class SealedPack {
  private final PackWriter pack;
  private final PackSummary summary;
  private final Map<String, Optional<Dataset>> changedDatasets;
  private final List<ChangeSet> changeSets;
  private final Supplier<List<EmbeddedFile>> files;
  private final Supplier<NodeBatch> nodes;
  private final Supplier<List<DatasetUpdate>> datasetUpdates =
      Suppliers.memoize(this::createDatasetUpdates);

  SealedPack(
      PackWriter pack,
      PackSummary summary,
      Map<String, Optional<Dataset>> changedDatasets,
      List<ChangeSet> changeSets,
      List<Supplier<List<EmbeddedFile>>> filesByCommit) {
    this.pack = pack;
    this.summary = summary;
    this.changedDatasets = changedDatasets;
    this.changeSets = changeSets;
    this.files =
        Suppliers.memoize(
            () -> filesByCommit.stream().flatMap(commit -> commit.get().stream()).toList());
    this.nodes = Suppliers.memoize(pack::getNodes);
  }

  /**
   * Returns the pointer that publishes this pack, once all of {@link #encodeObjects} are stored.
   */
  public RootPointer getPointer() {
    return summary.pointer();
  }

  /** Returns the content by object key: the checkpoint, if there is one, then the pack. */
  public Map<String, byte[]> encodeObjects() {
    Map<String, byte[]> objects = new LinkedHashMap<>();
    if (pack.getCheckpointBytes() > 0) {
      objects.put(
          pack.getCheckpointId().getObjectKey(),
          pack.toBytes(pack.getCheckpointId(), ByteString.EMPTY));
    }
    byte[] content = pack.toBytes(pack.getPackId(), summary.toBytes());
    getFiles()
        .forEach(
            file ->
                file.content().copyTo(content, Math.toIntExact(file.description().getOffset())));
    objects.put(pack.getPackId().getObjectKey(), content);
    return objects;
  }

  public List<EmbeddedFile> getFiles() {
    return files.get();
  }

  /** Returns the size of {@link #encodeObjects} without the data files. */
  public long getMetadataBytes() {
    return (long) pack.getPackBytes()
        + summary.toBytes().size()
        + PackTrailer.FIXED_BYTES
        - getFileBytes()
        + (pack.getCheckpointBytes() > 0 ? pack.getCheckpointBytes() + PackTrailer.FIXED_BYTES : 0);
  }

  public long getFileBytes() {
    return (long) pack.getPackBytes() - pack.getNodeBytes();
  }

  public PackId getPackId() {
    return pack.getPackId();
  }

  /** See {@link NodeCache#holdUnpublished}. */
  public void holdInCache(NodeCache cache) {
    cache.holdUnpublished(pack);
  }

  public NodeBatch getNodes() {
    return nodes.get();
  }

  /** Returns the datasets that differ from the previous pack, by key; empty if dropped. */
  public Map<String, Optional<Dataset>> getChangedDatasets() {
    return Collections.unmodifiableMap(changedDatasets);
  }

  /** Returns one update for each dataset that differs from the previous pack. */
  public List<DatasetUpdate> listDatasetUpdates() {
    return datasetUpdates.get();
  }

  private List<DatasetUpdate> createDatasetUpdates() {
    Map<String, NodeBatch> nodesByScope = pack.getNodesByScope();
    Map<String, List<TableName>> tablesByDataset =
        streamChangedTables()
            .collect(Collectors.groupingBy(table -> Identifiers.normalize(table.dataset())));
    return changedDatasets.entrySet().stream()
        .map(
            changed ->
                new DatasetUpdate(
                    changed.getKey(),
                    changed.getValue().orElse(null),
                    nodesByScope.getOrDefault(changed.getKey(), new NodeBatch(Map.of(), List.of())),
                    tablesByDataset.getOrDefault(changed.getKey(), List.of())))
        .toList();
  }

  /** Returns one update with the nodes of all datasets, and the shared ones. */
  public DatasetUpdate createWholeUpdate() {
    return new DatasetUpdate(
        PackWriter.SHARED_SCOPE, null, getNodes(), streamChangedTables().toList());
  }

  private Stream<TableName> streamChangedTables() {
    return changeSets.stream()
        .flatMap(changeSet -> changeSet.changes().stream())
        .<TableName>mapMulti(
            (change, names) -> {
              if (change instanceof Change.OnTable edit) {
                names.accept(edit.target().name());
              }
            })
        .distinct();
  }
}
