package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.format.tree.EncodedTree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one version of the warehouse. Methods read metadata on demand and may block. Thread-safe.
 */
public final class Snapshot {
  private record DatasetLookup(String name, Optional<Dataset> dataset) {}

  private final NodeReader reader;
  private final long version;
  private final long baseVersion;
  private final NodeRef root;
  private final boolean provisional;
  private final Function<String, @Nullable Dataset> hints;
  private final Consumer<Definition> observer;
  private final Runnable rootObserver;

  /** Consecutive tables are nearly always in one dataset. */
  private volatile @Nullable DatasetLookup lastLookup;

  private Snapshot(
      NodeReader reader,
      long version,
      long baseVersion,
      NodeRef root,
      boolean provisional,
      Function<String, @Nullable Dataset> hints,
      Consumer<Definition> observer,
      Runnable rootObserver) {
    this.reader = reader;
    this.version = version;
    this.baseVersion = baseVersion;
    this.root = root;
    this.provisional = provisional;
    this.hints = hints;
    this.observer = observer;
    this.rootObserver = rootObserver;
  }

  public static Snapshot open(NodeReader reader, long version, NodeRef root) {
    return new Snapshot(reader, version, version, root, false, _ -> null, _ -> {}, () -> {});
  }

  public static Snapshot open(NodeReader reader, RootPointer pointer) {
    pointer.checkFeatures();
    return open(reader, pointer.version(), pointer.root());
  }

  /** Opens a root that is not published, and may never be. */
  public static Snapshot openProvisional(NodeReader reader, long version, NodeRef root) {
    return new Snapshot(reader, version, version, root, true, _ -> null, _ -> {}, () -> {});
  }

  /** Opens {@code layerRoot}, which is this snapshot with a transaction's own writes. */
  public Snapshot openLayer(NodeReader layerReader, NodeRef layerRoot) {
    return new Snapshot(
        layerReader, getVersion() + 1, baseVersion, layerRoot, true, _ -> null, _ -> {}, () -> {});
  }

  /** Returns this provisional snapshot of a branch, as it is read at {@code branchVersion}. */
  public Snapshot withBaseVersion(long branchVersion) {
    return new Snapshot(
        reader, version, branchVersion, root, provisional, hints, observer, rootObserver);
  }

  /**
   * Returns this snapshot with a shortcut past the root manifest. Given a normalized name, {@code
   * datasetHints} returns that dataset exactly as it is at this version, or null if it does not
   * know.
   */
  public Snapshot withDatasetHints(Function<String, @Nullable Dataset> datasetHints) {
    return new Snapshot(
        reader, version, baseVersion, root, provisional, datasetHints, observer, rootObserver);
  }

  /** Like {@link #withObserver}, but keeps the present observer too. */
  public Snapshot withAddedObserver(Consumer<Definition> addedObserver) {
    return withObserver(observer.andThen(addedObserver));
  }

  /** Returns this snapshot, reporting each definition that is looked up to {@code newObserver}. */
  public Snapshot withObserver(Consumer<Definition> newObserver) {
    return new Snapshot(
        reader, version, baseVersion, root, provisional, hints, newObserver, rootObserver);
  }

  /**
   * Returns this snapshot, running {@code newObserver} at each use of its version number or root.
   * All other results depend only on the datasets that the hints return.
   */
  public Snapshot withRootObserver(Runnable newObserver) {
    return new Snapshot(
        reader, version, baseVersion, root, provisional, hints, observer, newObserver);
  }

  public long getVersion() {
    rootObserver.run();
    return version;
  }

  /** Returns the version below any layers of a transaction's own writes. */
  public long getBaseVersion() {
    rootObserver.run();
    return baseVersion;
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
    rootObserver.run();
    return root;
  }

  public RootManifest getRootManifest() {
    return reader.read(getRootRef(), RootManifest.CODEC);
  }

  public List<Dataset> listDatasets() {
    observer.accept(new Definition.DatasetList());
    return Dataset.TREE.listAll(reader, getRootManifest().datasets()).stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  public Optional<Dataset> findDataset(String name) {
    observer.accept(new Definition.DatasetName(name));
    return readDataset(name);
  }

  private Optional<Dataset> readDataset(String name) {
    DatasetLookup lookup = lastLookup;
    if (lookup == null || !lookup.name().equals(name)) {
      lookup =
          new DatasetLookup(
              name,
              Optional.ofNullable(hints.apply(Identifiers.normalize(name)))
                  .or(
                      () ->
                          Dataset.TREE.find(
                              reader, getRootManifest().datasets(), Dataset.toKey(name))));
      lastLookup = lookup;
    }
    return lookup.dataset();
  }

  /** Returns the tables and views of {@code dataset} in name order. */
  public List<Relation> listRelations(Dataset dataset) {
    observer.accept(new Definition.RelationList(dataset.name()));
    return Relation.listNamed(reader, dataset, Integer.MAX_VALUE);
  }

  public List<Relation.Policies> listPolicies(Dataset dataset) {
    observer.accept(new Definition.RelationList(dataset.name()));
    return Relation.Policies.listFirst(reader, dataset, Integer.MAX_VALUE);
  }

  /** Returns the policies of a table, or of {@link Relation.Policies#ALL_TABLES}. */
  public Relation.Policies getPolicies(String dataset, long tableId) {
    return readDataset(dataset)
                .flatMap(
                    found ->
                        Relation.TREE.find(
                            reader, found.relations(), Relation.Policies.toKey(tableId)))
                .orElse(null)
            instanceof Relation.Policies policies
        ? policies
        : Relation.Policies.createEmpty(tableId);
  }

  /**
   * Returns the views of all datasets whose SQL or dataset has each of {@code words} as a whole
   * word, in any letter case. The observer sees this search, and not the listings that it reads.
   */
  public Map<TableName, Relation.View> searchViews(List<String> words) {
    observer.accept(new Definition.ViewSearch(words));
    List<Pattern> patterns =
        words.stream()
            .map(word -> Pattern.quote(word.replace("\"", "\"\"")))
            .map(word -> Pattern.compile("(?i)(?<!\\w)" + word + "(?!\\w)"))
            .toList();
    Snapshot unobserved = withObserver(_ -> {});
    Map<TableName, Relation.View> views = new LinkedHashMap<>();
    List<Dataset> datasets = unobserved.listDatasets();
    reader.readNodes(
        datasets.stream().flatMap(dataset -> Stream.ofNullable(dataset.relations())).toList());
    for (Dataset dataset : datasets) {
      for (Relation relation : unobserved.listRelations(dataset)) {
        if (relation instanceof Relation.View view) {
          String text = Identifiers.quote(dataset.name()) + " " + view.sql();
          if (patterns.stream().allMatch(pattern -> pattern.matcher(text).find())) {
            views.put(new TableName(dataset.name(), view.name()), view);
          }
        }
      }
    }
    return views;
  }

  /**
   * Returns the relations whose name matches, or whose primary key's name {@code NAME_pkey} would.
   * The observer sees this search, and not the listings that it reads.
   */
  public Map<TableName, Relation> searchRelations(Definition.RelationSearch search) {
    observer.accept(search);
    Snapshot unobserved = withObserver(_ -> {});
    List<Dataset> datasets =
        search.dataset().isLiteral()
            ? readDataset(search.dataset().text()).stream().toList()
            : unobserved.listDatasets();
    Map<TableName, Relation> relations = new LinkedHashMap<>();
    for (Dataset dataset : datasets) {
      if (search.dataset().matches(dataset.name())) {
        for (Relation relation : unobserved.listRelations(dataset)) {
          if (search.name().matches(relation.name())
              || search.name().matches(relation.name() + "_pkey")) {
            relations.put(new TableName(dataset.name(), relation.name()), relation);
          }
        }
      }
    }
    return relations;
  }

  /** Returns the tables of {@code dataset} in name order, fetching their manifests concurrently. */
  public List<Table> listTables(Dataset dataset) {
    List<Relation.TableLink> links =
        listRelations(dataset).stream()
            .filter(Relation.TableLink.class::isInstance)
            .map(Relation.TableLink.class::cast)
            .toList();
    reader.readNodes(links.stream().map(Relation.TableLink::manifest).toList());
    List<Table> tables = links.stream().map(link -> openTable(dataset, link)).toList();
    tables.forEach(table -> observer.accept(new Definition.Schema(table.getName())));
    return tables;
  }

  public Optional<Relation> findRelation(TableName name) {
    observer.accept(new Definition.RelationName(name));
    return readDataset(name.dataset()).flatMap(dataset -> findRelation(dataset, name));
  }

  private Optional<Relation> findRelation(Dataset dataset, TableName name) {
    return Relation.TREE.find(reader, dataset.relations(), Dataset.toKey(name.name()));
  }

  public Optional<Table> findTable(TableName name) {
    observer.accept(new Definition.RelationName(name));
    return readDataset(name.dataset())
        .flatMap(
            dataset ->
                findRelation(dataset, name).orElse(null) instanceof Relation.TableLink link
                    ? Optional.of(openTable(dataset, link))
                    : Optional.empty());
  }

  /** Returns the schema of a table, for a caller whose result depends on all of it. */
  public Optional<TableSchema> findSchema(TableName name) {
    Optional<Table> table = findTable(name);
    observer.accept(new Definition.Schema(name));
    return table.map(Table::getSchema);
  }

  /** Returns the rollup of the materialized view {@code name}, if there is such a view. */
  public Optional<Rollup> findRollup(TableName name) {
    if (!(findRelation(name).orElse(null) instanceof Relation.View view)
        || !view.isMaterialized()) {
      return Optional.empty();
    }
    return findTable(new TableName(name.dataset(), view.baseTable())).stream()
        .flatMap(table -> table.getSchema().rollups().stream())
        .filter(rollup -> name.equals(new TableName(name.dataset(), rollup.viewName())))
        .findFirst();
  }

  /** Returns whether {@code name} is the archive of a view, which no listing of tables shows. */
  public boolean isArchive(TableName name) {
    return Rollup.findArchivedView(name)
        .flatMap(this::findRollup)
        .filter(Rollup::hasArchive)
        .isPresent();
  }

  /** Returns the table, or throws {@code TABLE_NOT_FOUND}. */
  public Table getTable(TableName name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "table %s does not exist at version %d".formatted(name, getVersion())));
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
            readDataset(name)
                .ifPresent(dataset -> Relation.TREE.prefetch(reader, dataset.relations(), keys)));
    List<NodeRef> manifests = new ArrayList<>();
    for (TableName name : names) {
      findRelation(name).flatMap(Relation::findManifest).ifPresent(manifests::add);
    }
    reader.readNodes(
        reader.readNodes(manifests).stream().flatMap(node -> node.getChildren().stream()).toList());
  }

  /**
   * Returns the highest {@link Table#getBacklog} of those of {@code names} that exist. It decodes
   * less than {@link #findTable}, and leaves nothing in a cache.
   */
  public long findMaxBacklog(List<TableName> names) {
    EncodedTree<Dataset> datasets = Dataset.openTree(reader, getRootManifest().datasets());
    Map<String, EncodedTree<Relation>> treesByDataset = new HashMap<>();
    long maxBacklog = 0;
    for (TableName name : names) {
      EncodedTree<Relation> relations =
          treesByDataset.computeIfAbsent(
              name.dataset(),
              dataset ->
                  Relation.openTree(
                      reader,
                      datasets.find(Dataset.toKey(dataset)).map(Dataset::relations).orElse(null)));
      if (relations.find(Dataset.toKey(name.name())).orElse(null)
          instanceof Relation.TableLink link) {
        maxBacklog = Math.max(maxBacklog, TableManifest.peek(reader, link.manifest()).backlog());
      }
    }
    return maxBacklog;
  }

  private Table openTable(Dataset dataset, Relation.TableLink link) {
    return new Table(reader, new TableName(dataset.name(), link.name()), link.manifest());
  }
}
