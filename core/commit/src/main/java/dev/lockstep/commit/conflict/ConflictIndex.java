package dev.lockstep.commit.conflict;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the commits after a base version that may conflict with a read, at a cost that hardly
 * depends on the age of that base. The index is a tree of {@link IndexSegment}s over ranges of
 * versions. Each head has its root, so it is as durable and as consistent as the tables, and any
 * node can read it. See journal/conflict-index.md. Thread-safe.
 */
public final class ConflictIndex {
  /** Shorter than the time for which a busy node's cache keeps a node without strong references. */
  public static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);

  /** The {@code changeCount} changes of one table in (startVersion, endVersion]. */
  public record Candidates(long startVersion, long endVersion, long changeCount) {}

  private final NodeCache nodeCache;
  private final SegmentCache cache;
  private final Scheduler scheduler;
  private final AtomicLong refreshedAtNanos;

  public ConflictIndex(NodeCache nodeCache, long maxHeapBytes, Scheduler scheduler) {
    this.nodeCache = nodeCache;
    this.cache = new SegmentCache(nodeCache, maxHeapBytes, scheduler);
    this.scheduler = scheduler;
    this.refreshedAtNanos = new AtomicLong(scheduler.getNanos());
  }

  public IndexWriter openWriter(Head head) {
    return new IndexWriter(head, cache::readNodes, scheduler);
  }

  /**
   * Keeps the cached top segments of {@code pointer} in memory, unless that was done within {@link
   * #REFRESH_INTERVAL}. It does no I/O.
   */
  public void refreshCache(RootPointer pointer) {
    long lastNanos = refreshedAtNanos.get();
    if (scheduler.hasElapsed(lastNanos, REFRESH_INTERVAL)
        && refreshedAtNanos.compareAndSet(lastNanos, scheduler.getNanos())) {
      Optional.ofNullable(nodeCache.findCached(pointer.head()))
          .map(head -> head.decode(Head.CODEC).conflictIndex())
          .ifPresent(cache::retainTopSegments);
    }
  }

  /**
   * Opens the versions after {@code baseVersion}, which must all be retained, up to {@code
   * published}.
   *
   * @param cancellationCheck runs before each read from the store, and throws to end the lookup
   */
  public View openView(RootPointer published, long baseVersion, Runnable cancellationCheck) {
    return new View(
        published,
        baseVersion,
        published.version(),
        refs -> {
          cancellationCheck.run();
          return cache.readNodes(refs);
        });
  }

  /**
   * Like {@link #openView}, but it may omit versions after {@code endVersion}, and a read that is
   * not cached throws {@code NodeNotCachedException}.
   */
  public View openCachedView(RootPointer published, long baseVersion, long endVersion) {
    return new View(published, baseVersion, endVersion, nodeCache.getCachedOnlyReader());
  }

  /** The index for one range of versions. */
  public final class View {
    private final long baseVersion;
    private final NodeReader childReader;
    private final NodeReader topReader;

    /** Oldest first. None is a directory. */
    private final List<IndexSegment> topSegments = new ArrayList<>();

    /** Versions up to this one precede the index, as after an upgrade or a catalog restore. */
    private final long startVersion;

    private View(RootPointer published, long baseVersion, long endVersion, NodeReader source) {
      refreshCache(published);
      this.baseVersion = baseVersion;
      this.childReader = source;
      this.topReader = cache.getTopReader(source);
      NodeRef rootRef = Head.read(topReader, published).conflictIndex();
      if (rootRef == null) {
        this.startVersion = published.version();
      } else {
        IndexSegment root = topReader.read(rootRef, IndexSegment.CODEC);
        this.startVersion = root.getStartVersion();
        addTopSegments(root, endVersion);
      }
    }

    private void addTopSegments(IndexSegment segment, long endVersion) {
      if (segment.isDirectory()) {
        topReader
            .readAll(segment.listChildrenBetween(baseVersion, endVersion), IndexSegment.CODEC)
            .forEach(child -> addTopSegments(child, endVersion));
      } else {
        topSegments.add(segment);
      }
    }

    /** Fetches concurrently what a lookup of {@code read} reads first. */
    public void prefetchBlocks(ReadDigest read) {
      var _ =
          scheduler.mapConcurrently(
              topSegments.stream().filter(segment -> !segment.getBlockRefs().isEmpty()).toList(),
              segment -> segment.readEntries(topReader, read.getTableId()));
    }

    /**
     * Returns a version after which no commit conflicts with {@code read}; the base if none does.
     */
    public long findLastCandidate(ReadDigest read) {
      for (IndexSegment segment : topSegments.reversed()) {
        for (IndexEntry entry : segment.readEntries(topReader, read.getTableId()).reversed()) {
          long version = entry.findLastCandidate(read, baseVersion);
          if (version > baseVersion) {
            return version;
          }
        }
      }
      return Math.max(baseVersion, startVersion);
    }

    /**
     * Returns ranges, oldest first, that hold every commit that conflicts with {@code read}. It may
     * block.
     */
    public List<Candidates> listCandidates(ReadDigest read) {
      List<Candidates> candidates = new ArrayList<>();
      if (startVersion > baseVersion) {
        candidates.add(new Candidates(baseVersion, startVersion, startVersion - baseVersion));
      }
      candidates.addAll(searchSegments(topSegments, topReader, read));
      return candidates;
    }

    private List<Candidates> searchSegments(
        List<IndexSegment> segments, NodeReader reader, ReadDigest read) {
      return scheduler
          .mapConcurrently(segments, segment -> searchSegment(segment, reader, read))
          .stream()
          .flatMap(List::stream)
          .distinct()
          .toList();
    }

    private List<Candidates> searchSegment(
        IndexSegment segment, NodeReader reader, ReadDigest read) {
      List<Candidates> candidates = new ArrayList<>();
      for (IndexEntry entry : segment.readEntries(reader, read.getTableId())) {
        long endVersion = entry.findLastCandidate(read, baseVersion);
        long rangeStart = Math.max(baseVersion, entry.firstVersion() - 1);
        if (endVersion == baseVersion) {
          continue;
        }
        // A child costs up to two requests, and a change at least one.
        if (entry.changeCount() <= Math.max(1, 2 * segment.getChildren().size())) {
          candidates.add(new Candidates(rangeStart, endVersion, entry.changeCount()));
        } else {

          candidates.addAll(
              searchSegments(
                  childReader.readAll(segment.listChildrenAfter(rangeStart), IndexSegment.CODEC),
                  childReader,
                  read));
        }
      }
      return candidates;
    }
  }
}
