package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one version of the warehouse. Methods read metadata on demand and may block. Thread-safe.
 */
public final class Snapshot {
  private final NodeReader reader;
  private final long version;
  private final NodeRef root;
  private final boolean provisional;
  private final Function<String, @Nullable Dataset> hints;

  private Snapshot(
      NodeReader reader,
      long version,
      NodeRef root,
      boolean provisional,
      Function<String, @Nullable Dataset> hints) {
    this.reader = reader;
    this.version = version;
    this.root = root;
    this.provisional = provisional;
    this.hints = hints;
  }

  public static Snapshot open(NodeReader reader, long version, NodeRef root) {
    return new Snapshot(reader, version, root, false, _ -> null);
  }

  public static Snapshot open(NodeReader reader, RootPointer pointer) {
    return open(reader, pointer.version(), pointer.root());
  }

  /** Opens a root that is not published, and may never be. */
  public static Snapshot openProvisional(NodeReader reader, long version, NodeRef root) {
    return new Snapshot(reader, version, root, true, _ -> null);
  }

  /**
   * Returns this snapshot with a shortcut past the root manifest. Given a normalized name, {@code
   * datasetHints} returns that dataset exactly as it is at this version, or null if it does not
   * know.
   */
  public Snapshot withDatasetHints(Function<String, @Nullable Dataset> datasetHints) {
    return new Snapshot(reader, version, root, provisional, datasetHints);
  }

  public long getVersion() {
    return version;
  }

  /**
   * Returns whether versions, sequences and references in this snapshot are unfit to key a cache.
   */
  public boolean isProvisional() {
    return provisional;
  }

  public NodeReader getReader() {
    return reader;
  }

  public NodeRef getRootRef() {
    return root;
  }

  public RootManifest getRootManifest() {
    return reader.read(root, RootManifest.CODEC);
  }

  public List<Dataset> listDatasets() {
    return Dataset.TREE.listAll(reader, getRootManifest().datasets()).stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  public Optional<Dataset> findDataset(String name) {
    return Optional.ofNullable(hints.apply(Identifiers.normalize(name)))
        .or(() -> Dataset.TREE.find(reader, getRootManifest().datasets(), Dataset.toKey(name)));
  }

  /** Returns the tables and views of {@code dataset} in name order. */
  public List<Relation> listRelations(Dataset dataset) {
    return Relation.TREE.listAll(reader, dataset.relations()).stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns the tables of {@code dataset} in name order, fetching their manifests concurrently. */
  public List<Table> listTables(Dataset dataset) {
    List<Relation.TableLink> links =
        listRelations(dataset).stream()
            .filter(Relation.TableLink.class::isInstance)
            .map(Relation.TableLink.class::cast)
            .toList();
    reader.readNodes(links.stream().map(Relation.TableLink::manifest).toList());
    return links.stream().map(link -> openTable(dataset, link)).toList();
  }

  public Optional<Relation> findRelation(TableName name) {
    return findDataset(name.dataset()).flatMap(dataset -> findRelation(dataset, name));
  }

  private Optional<Relation> findRelation(Dataset dataset, TableName name) {
    return Relation.TREE.find(reader, dataset.relations(), Dataset.toKey(name.name()));
  }

  public Optional<Table> findTable(TableName name) {
    return findDataset(name.dataset())
        .flatMap(
            dataset ->
                findRelation(dataset, name).orElse(null) instanceof Relation.TableLink link
                    ? Optional.of(openTable(dataset, link))
                    : Optional.empty());
  }

  /** Returns the table, or throws {@code TABLE_NOT_FOUND}. */
  public Table getTable(TableName name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "table %s does not exist at version %d".formatted(name, version)));
  }

  /**
   * Fetches the manifests of {@code names}, then their children, each level in one concurrent
   * round.
   */
  public void prefetchTables(Collection<TableName> names) {
    Map<String, List<ByteString>> keysByDataset =
        names.stream()
            .collect(
                Collectors.groupingBy(
                    TableName::dataset,
                    Collectors.mapping(name -> Dataset.toKey(name.name()), Collectors.toList())));
    keysByDataset.forEach(
        (name, keys) ->
            findDataset(name)
                .ifPresent(dataset -> Relation.TREE.prefetch(reader, dataset.relations(), keys)));
    List<NodeRef> manifests = new ArrayList<>();
    for (TableName name : names) {
      if (findRelation(name).orElse(null) instanceof Relation.TableLink link) {
        manifests.add(link.manifest());
      }
    }
    reader.readNodes(
        reader.readNodes(manifests).stream().flatMap(node -> node.getChildren().stream()).toList());
  }

  private Table openTable(Dataset dataset, Relation.TableLink link) {
    return new Table(reader, new TableName(dataset.name(), link.name()), link.manifest());
  }
}
