package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.NodeEvacuator;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeRelocator;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.tree.EncodedTree;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One commit's edits to the dataset tree and the relation trees below it. Not thread-safe. */
final class NamespaceEditor {
  private final PackWriter pack;
  private final NodeReader source;
  private final NodeWriter sharedWriter;
  private final NavigableMap<ByteString, Optional<Dataset>> datasetEdits =
      Dataset.TREE.createEdits();
  private final Map<String, NavigableMap<ByteString, Optional<Relation>>> relationEdits =
      new LinkedHashMap<>();
  private final Map<String, Optional<Dataset>> datasetsByKey = new HashMap<>();
  private final Map<NodeRef, EncodedTree<Relation>> relationTreesByRoot = new HashMap<>();
  private final Map<String, NodeWriter> writersByDataset = new HashMap<>();
  private EncodedTree<Dataset> datasets;

  NamespaceEditor(PackWriter pack, NodeReader source, @Nullable NodeRef datasets) {
    this.pack = pack;
    this.source = source;
    this.sharedWriter = pack.openScope(PackWriter.SHARED_SCOPE, source);
    this.datasets = Dataset.openTree(sharedWriter, datasets);
  }

  /** Returns the writer for nodes that the followers of {@code dataset} need. */
  NodeWriter getWriter(String dataset) {
    return writersByDataset.computeIfAbsent(
        dataset, _ -> pack.openScope(Identifiers.normalize(dataset), source));
  }

  Optional<Dataset> findDataset(String name) {
    return datasetsByKey.computeIfAbsent(
        Identifiers.normalize(name), key -> datasets.find(Dataset.toKey(key)));
  }

  Dataset getDataset(String name) {
    return findDataset(name)
        .orElseThrow(() -> new ChangeRefusedException(name, "is not an existing dataset"));
  }

  void createDataset(String name) {
    if (findDataset(name).isPresent()) {
      throw new ChangeRefusedException(name, "already exists as a dataset");
    }
    putDataset(new Dataset(name, null));
  }

  void dropDataset(String name) {
    writeRelations(Identifiers.normalize(name));
    if (getDataset(name).relations() != null) {
      throw new ChangeRefusedException(name, "is not empty");
    }
    editDataset(name, Optional.empty());
  }

  void putDataset(Dataset dataset) {
    editDataset(dataset.name(), Optional.of(dataset));
  }

  private void editDataset(String name, Optional<Dataset> dataset) {
    datasetsByKey.put(Identifiers.normalize(name), dataset);
    datasetEdits.put(Dataset.toKey(name), dataset);
  }

  Optional<Relation> findRelation(TableName name) {
    return findEntry(name.dataset(), Dataset.toKey(name.name()));
  }

  Optional<Relation> findEntry(String datasetName, ByteString key) {
    var edits = relationEdits.get(Identifiers.normalize(datasetName));
    if (edits != null && edits.containsKey(key)) {
      return edits.get(key);
    }
    return findDataset(datasetName).flatMap(dataset -> getRelationTree(dataset).find(key));
  }

  private EncodedTree<Relation> getRelationTree(Dataset dataset) {
    NodeRef root = dataset.relations();
    return root == null
        ? Relation.openTree(sharedWriter, null)
        : relationTreesByRoot.computeIfAbsent(root, _ -> Relation.openTree(sharedWriter, root));
  }

  /** Sets the relation called {@code name}, or removes it if {@code relation} is null. */
  void putRelation(TableName name, @Nullable Relation relation) {
    putEntry(name.dataset(), Dataset.toKey(name.name()), relation);
  }

  void putEntry(String dataset, ByteString key, @Nullable Relation entry) {
    relationEdits
        .computeIfAbsent(Identifiers.normalize(dataset), _ -> Relation.TREE.createEdits())
        .put(key, Optional.ofNullable(entry));
  }

  /** Relocates each dataset in its own scope, so that its followers receive the moved nodes. */
  void relocate(NodeRelocator relocator) {
    List<Dataset> all = listDatasets();
    relocator.prefetch(listRelationRoots(all));
    moveRelationTrees(all, relocator::relocate);
    // Relocating the tree while a dataset below it is unfinished would bypass that dataset's scope.
    NodeRef root = datasets.getRoot();
    if (root != null && listRelationRoots(all).stream().noneMatch(relocator::needsRelocation)) {
      datasets = Dataset.openTree(sharedWriter, relocator.relocate(PackWriter.SHARED_SCOPE, root));
    }
  }

  void evacuateNodes(NodeEvacuator evacuator) {
    List<Dataset> all = listDatasets();
    moveRelationTrees(all, (scope, ref) -> evacuator.evacuateSubtree(scope, ref, Set.of()));
    NodeRef root = datasets.getRoot();
    if (root != null) {
      datasets =
          Dataset.openTree(
              sharedWriter,
              evacuator.evacuateSubtree(
                  PackWriter.SHARED_SCOPE, root, Set.copyOf(listRelationRoots(all))));
    }
  }

  private List<Dataset> listDatasets() {
    return Dataset.TREE.listAll(sharedWriter, datasets.getRoot()).stream()
        .map(item -> getDataset(item.getValue().name()))
        .toList();
  }

  private static List<NodeRef> listRelationRoots(List<Dataset> all) {
    return all.stream().flatMap(dataset -> Stream.ofNullable(dataset.relations())).toList();
  }

  /** {@code mover} takes a scope and a tree, and returns an equivalent tree. */
  private void moveRelationTrees(List<Dataset> all, BiFunction<String, NodeRef, NodeRef> mover) {
    for (Dataset dataset : all) {
      NodeRef relations = dataset.relations();
      NodeRef moved =
          relations == null ? null : mover.apply(Identifiers.normalize(dataset.name()), relations);
      if (!Objects.equals(moved, relations)) {
        putDataset(new Dataset(dataset.name(), moved));
      }
    }
  }

  private void writeRelations(String datasetKey) {
    var edits = relationEdits.remove(datasetKey);
    if (edits != null) {
      Dataset dataset = getDataset(datasetKey);
      putDataset(
          new Dataset(
              dataset.name(), getRelationTree(dataset).update(getWriter(datasetKey), edits)));
    }
  }

  /** Writes the relation trees, each in the scope of its dataset. */
  void writeRelationTrees() {
    List.copyOf(relationEdits.keySet()).forEach(this::writeRelations);
  }

  /** Returns the new dataset tree. Call it once, after {@link #writeRelationTrees}. */
  @Nullable NodeRef writeDatasetTree() {
    return datasets.update(sharedWriter, datasetEdits);
  }

  /**
   * Returns, after {@link #writeRelationTrees}, the changed datasets by normalized name; a dropped
   * one is empty.
   */
  Map<String, Optional<Dataset>> getChangedDatasets() {
    Map<String, Optional<Dataset>> changed = new LinkedHashMap<>();
    datasetEdits.forEach((key, dataset) -> changed.put(key.toStringUtf8(), dataset));
    return changed;
  }
}
