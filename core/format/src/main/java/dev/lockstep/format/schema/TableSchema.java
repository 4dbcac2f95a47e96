package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * One version of a table's schema.
 *
 * @param id increases by one with each schema change
 * @param minCompatibleId the oldest schema whose writers may still commit
 * @param lastColumnId the highest column id ever used, dropped columns included
 * @param declaredColumns the columns as users see them
 * @param columns the stored columns, in which a nested column is its {@link LeafColumns}
 * @param primaryKey column ids; empty for a table without a primary key
 * @param clustering column ids that the user declared; see {@link #getSortColumns}
 * @param minClusteredId compaction rewrites every file of an older schema, imported ones included
 * @param rollups one for each materialized view of the table
 */
public record TableSchema(
    int id,
    int minCompatibleId,
    int lastColumnId,
    List<Column> declaredColumns,
    List<Column> columns,
    List<Integer> primaryKey,
    List<Integer> clustering,
    int minClusteredId,
    List<Rollup> rollups,
    TableProperties properties) {
  public TableSchema(
      int id,
      int minCompatibleId,
      int lastColumnId,
      List<Column> declaredColumns,
      List<Integer> primaryKey,
      List<Integer> clustering,
      int minClusteredId,
      List<Rollup> rollups,
      TableProperties properties) {
    this(
        id,
        minCompatibleId,
        lastColumnId,
        declaredColumns,
        List.of(),
        primaryKey,
        clustering,
        minClusteredId,
        rollups,
        properties);
  }

  public TableSchema {
    declaredColumns = List.copyOf(declaredColumns);
    columns = List.copyOf(LeafColumns.listLeaves(declaredColumns));
    primaryKey = List.copyOf(primaryKey);
    clustering = List.copyOf(clustering);
    rollups = List.copyOf(rollups);
    checkArgument(!columns.isEmpty(), "a table needs at least one column");
    Set<Integer> ids = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      checkArgument(
          ids.add(column.id()) && column.id() <= lastColumnId, "invalid column id=%s", column.id());
      checkArgument(
          column.parent() != null || names.add(Identifiers.normalize(column.name())),
          "duplicate column name '%s'",
          column.name());
      checkArgument(
          !column.nullable() || !primaryKey.contains(column.id()),
          "primary key column '%s' is nullable",
          column.name());
    }
    checkArgument(ids.containsAll(primaryKey), "primaryKey=%s names a missing column", primaryKey);
    checkArgument(ids.containsAll(clustering), "clustering=%s names a missing column", clustering);
  }

  /** Returns the first schema of a table. */
  public static TableSchema create(
      List<Column> columns, List<Integer> primaryKey, List<Integer> clustering) {
    return new TableSchema(
        1,
        1,
        findLastColumnId(columns),
        columns,
        primaryKey,
        clustering,
        0,
        List.of(),
        TableProperties.NONE);
  }

  /**
   * Returns the next schema. Writers of this one stay compatible if columns are only added and
   * nullable.
   */
  public TableSchema evolve(List<Column> newColumns, List<Integer> newClustering) {
    List<Column> leaves = LeafColumns.listLeaves(newColumns);
    boolean compatible =
        leaves.containsAll(columns)
            && leaves.stream().allMatch(column -> column.nullable() || columns.contains(column));
    return new TableSchema(
        id + 1,
        compatible ? minCompatibleId : id + 1,
        Math.max(lastColumnId, findLastColumnId(newColumns)),
        newColumns,
        primaryKey,
        newClustering,
        minClusteredId,
        rollups,
        properties);
  }

  /** Returns the next schema, which has all existing files sorted by {@code newClustering}. */
  public TableSchema requestClustering(List<Integer> newClustering) {
    return new TableSchema(
        id + 1,
        minCompatibleId,
        lastColumnId,
        declaredColumns,
        primaryKey,
        newClustering,
        id + 1,
        rollups,
        properties);
  }

  /** Returns the next schema, which has the same columns but refuses the writers of this one. */
  public TableSchema invalidateWriters() {
    return new TableSchema(
        id + 1,
        id + 1,
        lastColumnId,
        declaredColumns,
        primaryKey,
        clustering,
        minClusteredId,
        rollups,
        properties);
  }

  /** Returns the next schema, which differs only in its rollups. Writers stay compatible. */
  public TableSchema replaceRollups(List<Rollup> newRollups) {
    return new TableSchema(
        id + 1,
        minCompatibleId,
        lastColumnId,
        declaredColumns,
        primaryKey,
        clustering,
        minClusteredId,
        newRollups,
        properties);
  }

  /**
   * Returns the next schema, which differs only in its properties. Writers stay compatible unless
   * they would apply another MAX FUTURE.
   */
  public TableSchema replaceProperties(TableProperties newProperties) {
    return new TableSchema(
        id + 1,
        Objects.equals(properties.maxFuture(), newProperties.maxFuture())
            ? minCompatibleId
            : id + 1,
        lastColumnId,
        declaredColumns,
        primaryKey,
        clustering,
        minClusteredId,
        rollups,
        newProperties);
  }

  /** Returns the layout of a file that has {@code hiddenColumns} too. The id stays the same. */
  public TableSchema appendHiddenColumns(List<Column> hiddenColumns) {
    return new TableSchema(
        id,
        minCompatibleId,
        Math.max(lastColumnId, findLastColumnId(hiddenColumns)),
        ImmutableList.<Column>builder().addAll(declaredColumns).addAll(hiddenColumns).build(),
        primaryKey,
        clustering,
        minClusteredId,
        rollups,
        properties);
  }

  private static int findLastColumnId(List<Column> columns) {
    return LeafColumns.listLeaves(columns).stream().mapToInt(Column::id).max().orElse(0);
  }

  public boolean hasPrimaryKey() {
    return !primaryKey.isEmpty();
  }

  public boolean hasLatestBy() {
    return properties.latestByColumnId() != 0;
  }

  public Optional<Column> findLatestByColumn() {
    return hasLatestBy() ? Optional.of(getColumn(properties.latestByColumnId())) : Optional.empty();
  }

  public List<Rollup> listArchivedRollups() {
    return rollups.isEmpty() ? rollups : rollups.stream().filter(Rollup::hasArchive).toList();
  }

  public Optional<Ttl> findTtl() {
    return Optional.ofNullable(properties.ttl());
  }

  public Optional<MaxFuture> findMaxFuture() {
    return Optional.ofNullable(properties.maxFuture());
  }

  /** Returns the properties that are set, by the names under which users see them. */
  public Map<String, String> describeProperties() {
    Map<String, String> values = new LinkedHashMap<>();
    findLatestByColumn().ifPresent(column -> values.put("latest_by", column.name()));
    findMaxFuture().ifPresent(limit -> values.put("max_future", limit.toSql()));
    findTtl().ifPresent(ttl -> values.put("ttl", ttl.toSql(this)));
    return values;
  }

  public boolean hasNestedColumns() {
    for (Column column : declaredColumns) {
      if (column.isNested()) {
        return true;
      }
    }
    return false;
  }

  public FeatureSet getRequiredFeatures() {
    return properties
        .getRequiredFeatures()
        .plus(hasNestedColumns() ? FeatureSet.of(Feature.NESTED_COLUMNS) : FeatureSet.NONE);
  }

  /** Finds one of the {@link #declaredColumns}. */
  public Optional<Column> findColumn(String name) {
    return declaredColumns.stream()
        .filter(column -> Ascii.equalsIgnoreCase(column.name(), name))
        .findFirst();
  }

  /** Finds one of the stored {@link #columns}. */
  public Optional<Column> findColumn(int columnId) {
    // Ids are consecutive from 1 until a column is dropped. Every scan calls this for each filter.
    if (columnId > 0 && columnId <= columns.size() && columns.get(columnId - 1).id() == columnId) {
      return Optional.of(columns.get(columnId - 1));
    }
    for (Column column : columns) {
      if (column.id() == columnId) {
        return Optional.of(column);
      }
    }
    return Optional.empty();
  }

  public Column getColumn(int columnId) {
    return findColumn(columnId)
        .orElseThrow(() -> new IllegalArgumentException("no column has id=" + columnId));
  }

  public List<Integer> getColumnIds() {
    return columns.stream().map(Column::id).toList();
  }

  public List<Column> getKeyColumns() {
    return selectColumns(primaryKey);
  }

  private List<Column> selectColumns(List<Integer> columnIds) {
    return ImmutableList.copyOf(Lists.transform(columnIds, this::getColumn));
  }

  /** Returns the clustering columns, else the primary key, else the first timestamp column. */
  public List<Column> getSortColumns() {
    if (!clustering.isEmpty()) {
      return selectColumns(clustering);
    }
    if (hasPrimaryKey()) {
      return getKeyColumns();
    }
    for (Column column : declaredColumns) {
      if (column.type().kind() == TypeKind.TIMESTAMP
          || column.type().kind() == TypeKind.TIMESTAMPTZ) {
        return List.of(column);
      }
    }
    return List.of();
  }

  public SchemaProtos.TableSchema toProto() {
    var proto = SchemaProtos.TableSchema.newBuilder();
    findTtl().map(Ttl::toProto).ifPresent(proto::setTtl);
    findMaxFuture().map(MaxFuture::toProto).ifPresent(proto::setMaxFuture);
    return proto
        .setId(id)
        .setMinCompatibleId(minCompatibleId)
        .setLastColumnId(lastColumnId)
        .addAllColumns(Lists.transform(declaredColumns, Column::toProto))
        .addAllPrimaryKey(primaryKey)
        .addAllClustering(clustering)
        .setMinClusteredId(minClusteredId)
        .setLatestByColumnId(properties.latestByColumnId())
        .addAllRollups(Lists.transform(rollups, Rollup::toProto))
        .build();
  }

  public static TableSchema fromProto(SchemaProtos.TableSchema proto) {
    return new TableSchema(
        proto.getId(),
        proto.getMinCompatibleId(),
        proto.getLastColumnId(),
        Lists.transform(proto.getColumnsList(), Column::fromProto),
        proto.getPrimaryKeyList(),
        proto.getClusteringList(),
        proto.getMinClusteredId(),
        Lists.transform(proto.getRollupsList(), Rollup::fromProto),
        new TableProperties(
            proto.getLatestByColumnId(),
            proto.hasTtl() ? Ttl.fromProto(proto.getTtl()) : null,
            proto.hasMaxFuture() ? MaxFuture.fromProto(proto.getMaxFuture()) : null));
  }
}
