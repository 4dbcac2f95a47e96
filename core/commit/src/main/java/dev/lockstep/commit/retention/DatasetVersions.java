package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.format.schema.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * A set of versions for each dataset. Immutable.
 *
 * @param common the versions of every dataset
 * @param byDataset the further ranges of some datasets, by normalized name
 */
public record DatasetVersions(VersionSet common, Map<String, VersionSet> byDataset) {
  static final DatasetVersions ALL = ofEveryDataset(VersionSet.from(0));

  private static final int MAX_COARSE_DATASET_COUNT = 64;
  private static final int MAX_COARSE_RANGE_COUNT = 16;

  public DatasetVersions {
    byDataset =
        ImmutableSortedMap.copyOf(
            Maps.filterValues(
                Maps.transformValues(byDataset, versions -> versions.removeRangesIn(common)),
                versions -> !versions.ranges().isEmpty()));
  }

  static DatasetVersions ofEveryDataset(VersionSet versions) {
    return new DatasetVersions(versions, Map.of());
  }

  VersionSet getVersions(String dataset) {
    VersionSet further = byDataset.get(Identifiers.normalize(dataset));
    return further == null ? common : VersionSet.union(List.of(common, further));
  }

  boolean containsAll(ReadScope scope, VersionSet versions) {
    return common.containsAll(versions)
        || (!scope.isAll()
            && scope.datasets().stream().allMatch(name -> getVersions(name).containsAll(versions)));
  }

  DatasetVersions union(DatasetVersions other) {
    return combine(other, (first, second) -> VersionSet.union(List.of(first, second)));
  }

  DatasetVersions intersect(DatasetVersions other) {
    return combine(other, VersionSet::intersect);
  }

  private DatasetVersions combine(DatasetVersions other, BinaryOperator<VersionSet> operator) {
    return new DatasetVersions(
        operator.apply(common, other.common),
        Maps.toMap(
            Sets.union(byDataset.keySet(), other.byDataset.keySet()),
            name -> operator.apply(getVersions(name), other.getVersions(name))));
  }

  /** Returns a superset of this and of {@code versions} in {@code scope}, of a bounded size. */
  DatasetVersions addCoarsely(ReadScope scope, VersionSet versions) {
    if (scope.isAll()
        || Sets.union(byDataset.keySet(), scope.datasets()).size() > MAX_COARSE_DATASET_COUNT) {
      return new DatasetVersions(common.addCoarsely(versions), byDataset);
    }
    Map<String, VersionSet> added = Maps.newHashMap(byDataset);
    scope
        .datasets()
        .forEach(name -> added.merge(name, versions, (a, b) -> VersionSet.union(List.of(a, b))));
    return new DatasetVersions(
        common, Maps.transformValues(added, set -> set.coarsen(MAX_COARSE_RANGE_COUNT)));
  }

  /** Returns the ranges that {@code dataset} has beyond the common versions, in order. */
  public List<Range<Long>> listPartialRanges(String dataset) {
    return getVersions(dataset).subtract(common).ranges().asRanges().asList();
  }

  int countDatasetRanges() {
    return byDataset.values().stream().mapToInt(set -> set.ranges().asRanges().size()).sum();
  }

  RetentionProtos.DatasetVersions toProto() {
    var proto =
        RetentionProtos.DatasetVersions.newBuilder().addAllCommonVersions(common.toEndpoints());
    byDataset.forEach(
        (name, versions) ->
            proto.addDatasetsBuilder().setName(name).addAllVersions(versions.toEndpoints()));
    return proto.build();
  }

  static DatasetVersions fromProto(RetentionProtos.DatasetVersions proto) {
    return new DatasetVersions(
        VersionSet.fromEndpoints(proto.getCommonVersionsList()),
        Maps.transformValues(
            Maps.uniqueIndex(
                proto.getDatasetsList(), RetentionProtos.DatasetVersions.Dataset::getName),
            dataset -> VersionSet.fromEndpoints(dataset.getVersionsList())));
  }
}
