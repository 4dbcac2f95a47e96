package dev.lockstep.server.query;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.server.proto.SampledQuery;
import dev.lockstep.server.proto.WorkingSet;
import dev.lockstep.server.query.WorkingSetStore.StoredSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Replays the working sets of the datasets that a starting node will serve. They come from running
 * replicas, or else from the store. See journal/warm-up.md. Not thread-safe.
 */
public final class StartupReplay {
  /** A cold query mostly waits for the store. */
  private static final int MAX_CONCURRENT_LOADS = 8;

  private static final int MAX_REPETITIONS = 50;

  private final LocalExecutor executor;
  private final ReplicaWarmer warmer;
  private final Membership membership;
  private final WorkingSetStore store;
  private final List<StoredSet> storedSets;
  private final ImmutableListMultimap<String, StoredSet> storedSetsByDataset;
  private final Set<String> loadedDatasets = new HashSet<>();
  private final List<SampledQuery> loadedQueries = new ArrayList<>();

  StartupReplay(
      LocalExecutor executor, ReplicaWarmer warmer, Membership membership, WorkingSetStore store) {
    this.executor = executor;
    this.warmer = warmer;
    this.membership = membership;
    this.store = store;
    this.storedSets = store.listSets();
    this.storedSetsByDataset = Multimaps.index(storedSets, StoredSet::dataset);
  }

  /** Returns whether the cluster has answered queries recently, or before it stopped. */
  public boolean hasWorkingSets() {
    return !storedSets.isEmpty() || membership.isOnStandby();
  }

  /** Runs each query once, which loads its plan, metadata and columns. Returns their number. */
  public int loadQueries(BooleanSupplier isStopped) {
    // The owners change while other nodes join.
    for (Optional<String> dataset = findNextDataset();
        dataset.isPresent() && !isStopped.getAsBoolean();
        dataset = findNextDataset()) {
      executor.getWorkingSets().addQueries(dataset.get(), loadDataset(dataset.get(), isStopped));
    }
    // A node with few queries of its own still needs compiled code when datasets move to it.
    if (loadedQueries.size() < WorkingSets.MAX_QUERIES_PER_DATASET && !isStopped.getAsBoolean()) {
      chooseOtherDataset().ifPresent(dataset -> loadDataset(dataset, isStopped));
    }
    return loadedQueries.size();
  }

  /** Repeats the loaded queries, so that the JVM compiles the operators that they use. */
  public void repeatQueries(BooleanSupplier isStopped) {
    for (int count = 0; count < MAX_REPETITIONS; count++) {
      loadedQueries.removeIf(
          query -> isStopped.getAsBoolean() || !warmer.runQuery(query.getQuery()));
    }
  }

  private Optional<String> findNextDataset() {
    ClusterView view = membership.getView();
    return Stream.concat(
            view.listRoutedDatasets(membership.getSelf()).stream(),
            storedSetsByDataset.keySet().stream()
                .filter(view.createDefaultOwnerPredicate(membership.getSelf())))
        .filter(this::isWorthLoading)
        .findFirst()
        .filter(_ -> loadedDatasets.size() < WorkingSets.MAX_DATASET_COUNT);
  }

  /**
   * A node gets its shards only after its start, and {@link ShardWarmer} replays their queries.
   * Until then those would read the files of keys that it may never own.
   */
  private boolean isWorthLoading(String dataset) {
    return !loadedDatasets.contains(dataset) && membership.getView().findShards(dataset).isEmpty();
  }

  /** Nodes choose different large sets, so that they do not all read the same objects. */
  private Optional<String> chooseOtherDataset() {
    List<String> datasets =
        storedSets.stream()
            .filter(set -> set.size() * 2 >= storedSets.getFirst().size())
            .map(StoredSet::dataset)
            .filter(this::isWorthLoading)
            .toList();
    int hash = membership.getSelf().name().hashCode();
    return datasets.isEmpty()
        ? Optional.empty()
        : Optional.of(datasets.get(Math.floorMod(hash, datasets.size())));
  }

  private WorkingSet loadDataset(String dataset, BooleanSupplier isStopped) {
    loadedDatasets.add(dataset);
    WorkingSet workingSet =
        warmer
            .fetchWorkingSet(membership.getView(), dataset)
            .or(() -> readStoredSet(dataset))
            .orElse(WorkingSet.getDefaultInstance());
    workingSet.getQueriesList().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_LOADS,
                query -> {
                  // A query that was refused here gets another attempt in the first repetition.
                  var _ = isStopped.getAsBoolean() || warmer.runQuery(query.getQuery());
                  return query;
                }))
        .forEachOrdered(loadedQueries::add);
    return workingSet;
  }

  private Optional<WorkingSet> readStoredSet(String dataset) {
    return storedSetsByDataset.get(dataset).stream()
        .flatMap(set -> store.readSet(set).stream())
        .findFirst();
  }
}
