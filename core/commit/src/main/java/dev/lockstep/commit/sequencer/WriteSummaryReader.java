package dev.lockstep.commit.sequencer;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.commit.proto.CommitProtos.WriteSummaryRecord;
import dev.lockstep.commit.runtime.ConcurrencyLimiter;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Reads the chain of {@link WriteSummary} nodes through the node's cache. Thread-safe. */
final class WriteSummaryReader {
  /** Bounds the memory and the requests of one walk. */
  private static final int MAX_SUMMARY_COUNT = 2048;

  /**
   * The summaries, newest first, of all versions after {@code startVersion} up to a published one.
   */
  record Chain(long startVersion, List<WriteSummaryRecord> summaries) {
    /** Returns a version up to {@code maxVersion} after which no write up to that can conflict. */
    long findLastCandidateVersion(WriteSummary.Query query, long maxVersion) {
      return Math.min(
          maxVersion,
          summaries.stream()
              .filter(
                  summary -> summary.getStartVersion() < maxVersion && query.mayConflict(summary))
              .findFirst()
              .map(WriteSummaryRecord::getEndVersion)
              .orElse(startVersion));
    }
  }

  private final NodeReader cache;

  /** One walk fills the cache for those that wait. */
  private final ConcurrencyLimiter fetches;

  WriteSummaryReader(NodeReader cache, Scheduler scheduler) {
    this.cache = cache;
    this.fetches = new ConcurrencyLimiter(1, scheduler);
  }

  /**
   * Follows the chain back to {@code version}, from which on all versions must be retained. It
   * stops earlier where the chain ends, after about {@code maxCount} summaries, or at {@code
   * deadline}.
   *
   * @param cancellationCheck runs before each read, and throws to end the walk
   */
  Chain readChain(
      RootPointer published,
      long version,
      long maxCount,
      Deadline deadline,
      Runnable cancellationCheck) {
    try {
      return followLinks(cache.getCachedOnlyReader(), published, version, maxCount, () -> true);
    } catch (NodeNotCachedException _) {
      BooleanSupplier mayRead =
          () -> {
            cancellationCheck.run();
            return !deadline.hasPassed();
          };
      return fetches
          .tryCall(1, deadline, () -> followLinks(cache, published, version, maxCount, mayRead))
          .orElse(new Chain(published.version(), List.of()));
    }
  }

  private static Chain followLinks(
      NodeReader reader,
      RootPointer published,
      long version,
      long maxCount,
      BooleanSupplier mayRead) {
    List<WriteSummaryRecord> summaries = new ArrayList<>();
    long startVersion = published.version();
    List<NodeRef> refs = Stream.ofNullable(Head.read(reader, published).writeSummary()).toList();
    while (!refs.isEmpty()
        && summaries.size() < Math.min(maxCount, MAX_SUMMARY_COUNT)
        && mayRead.getAsBoolean()) {
      for (WriteSummaryRecord summary : reader.readAll(refs, WriteSummary.CODEC)) {
        checkState(
            summary.getEndVersion() == startVersion,
            "the write summary with end_version=%s precedes the one with start_version=%s",
            summary.getEndVersion(),
            startVersion);
        summaries.add(summary);
        startVersion = summary.getStartVersion();
      }
      // A summary lives as long as its end version.
      WriteSummaryRecord oldest = summaries.getLast();
      refs =
          NodeRef.decodeAll(oldest.getEarlierSummariesList()).stream()
              .limit(
                  oldest.getEarlierEndVersionsList().stream().filter(end -> end > version).count())
              .toList();
    }
    return new Chain(startVersion, summaries);
  }
}
