package dev.lockstep.maintenance.verification;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.DatasetVersions;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.MaintenanceContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the objects that partial versions need: those that are retained for only some datasets. The
 * ledger knows no dataset, so this walks their metadata.
 */
public final class PartialVersions {
  private static final int VERSION_PAGE_SIZE = 256;
  private static final int NODES_PER_READ = 64;

  /** Bounds the time and memory of a walk, since a transaction holds all later versions. */
  private static final long MAX_VERSIONS_PER_DATASET = 100_000;

  private record Visit(NodeRef ref, NodeKind kind) {}

  private final MaintenanceContext context;
  private final DatasetVersions readable;
  private final NodeReader uncachedReader;
  private final long endVersion;

  public PartialVersions(MaintenanceContext context, DatasetVersions readable) {
    this.context = context;
    this.readable = readable;
    // The walk would flush the cache.
    this.uncachedReader = new NodeFetcher(context.createRangeReader());
    this.endVersion =
        readable.byDataset().keySet().stream()
            .mapToLong(dataset -> findEndVersion(readable.listPartialRanges(dataset)))
            .reduce(readable.common().getLastRangeStart(), Math::min);
  }

  private static long findEndVersion(List<Range<Long>> ranges) {
    long remainingCount = MAX_VERSIONS_PER_DATASET;
    for (Range<Long> range : ranges) {
      remainingCount -= range.upperEndpoint() - range.lowerEndpoint();
      if (remainingCount < 0) {
        return range.upperEndpoint() + remainingCount;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the first version that no walk visits. It and later ones may need any object. */
  public long getEndVersion() {
    return endVersion;
  }

  /** Returns those {@code candidateKeys} that a partial version before the end version needs. */
  public Set<String> selectNeededKeys(Set<String> candidateKeys) {
    Set<String> neededKeys = new HashSet<>();
    VersionIndex index =
        new VersionIndex(
            context.nodes(), Head.read(context.nodes(), context.heads().readFromCatalog()));
    for (String dataset : readable.byDataset().keySet()) {
      Set<NodeRef> visitedRefs = new HashSet<>();
      for (Range<Long> range : readable.listPartialRanges(dataset)) {
        long end = Math.min(range.upperEndpoint(), endVersion);
        for (long start = range.lowerEndpoint(); start < end; start += VERSION_PAGE_SIZE) {
          visitNodes(
              listRelationTrees(index, dataset, start, Math.min(end, start + VERSION_PAGE_SIZE)),
              visitedRefs,
              file -> {
                if (candidateKeys.contains(file.objectKey())) {
                  neededKeys.add(file.objectKey());
                }
              });
        }
      }
    }
    return neededKeys;
  }

  /** A version that the index lacks has expired since {@code readable} was read. */
  private List<Visit> listRelationTrees(VersionIndex index, String dataset, long start, long end) {
    List<Snapshot> snapshots =
        index.listSnapshots(start, (int) (end - start)).stream()
            .filter(snapshot -> snapshot.getVersion() < end)
            .toList();
    context.nodes().readNodes(snapshots.stream().map(Snapshot::getRootRef).toList());
    return snapshots.stream()
        .flatMap(snapshot -> snapshot.findDataset(dataset).map(Dataset::relations).stream())
        .map(ref -> new Visit(ref, NodeKind.RELATION_TREE))
        .toList();
  }

  private void visitNodes(
      List<Visit> visits, Set<NodeRef> visitedRefs, Consumer<FileLocation> visitor) {
    List<Visit> unvisited =
        visits.stream()
            .filter(visit -> visit.kind != NodeKind.OTHER && visitedRefs.add(visit.ref))
            .toList();
    for (List<Visit> batch : Iterables.partition(unvisited, NODES_PER_READ)) {
      List<Node> nodes = uncachedReader.readNodes(batch.stream().map(Visit::ref).toList());
      List<Visit> children = new ArrayList<>();
      for (int i = 0; i < batch.size(); i++) {
        Node node = nodes.get(i);
        NodeKind kind = batch.get(i).kind;
        kind.getEntries(node).stream()
            .flatMap(entry -> entry.content().findFile().stream())
            .forEach(file -> file.listLocations().forEach(visitor));
        for (int child = 0; child < node.getChildren().size(); child++) {
          children.add(new Visit(node.getChildren().get(child), kind.getChildKind(node, child)));
        }
      }
      visitNodes(children, visitedRefs, visitor);
    }
  }
}
