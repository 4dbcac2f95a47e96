package dev.lockstep.commit.outcome;

import dev.lockstep.commit.outcome.OutcomeNodes.Manifest;
import dev.lockstep.commit.outcome.OutcomeNodes.Run;
import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.commit.outcome.OutcomeNodes.Segment;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds each batch's outcomes to its metadata pack. One instance serves one epoch. Not thread-safe.
 *
 * <p>A batch becomes a segment, and {@link #MERGE_FAN_IN} segments of one level merge into one, so
 * the next sequencer loads all recent outcomes in one round of GETs. When they are many, they
 * become a sorted run, which is never rewritten and expires whole.
 *
 * <p>Age is measured on a clock that each sequencer continues from the stored value with its own
 * monotonic clock. Time without a sequencer is not counted, so outcomes never expire early.
 */
public final class OutcomeWriter {
  private static final int MERGE_FAN_IN = 8;

  private final OutcomePolicy policy;
  private final MonotonicClock clock;
  private final long startNanos;
  private final long startMillis;
  private final List<KeyOutcome> recent = new ArrayList<>();
  private RunList writtenRuns = new RunList(0, List.of());

  /** Continues from {@code outcomes}, the reference in the published head. */
  public OutcomeWriter(
      NodeReader reader, @Nullable NodeRef outcomes, OutcomePolicy policy, MonotonicClock clock) {
    this.policy = policy;
    this.clock = clock;
    this.startNanos = clock.getNanos();
    if (outcomes == null) {
      this.startMillis = 0;
    } else {
      Manifest manifest = reader.read(outcomes, OutcomeNodes.MANIFEST);
      this.startMillis = manifest.clockMillis();
      reader
          .readAll(
              manifest.segments().stream().map(Segment::ref).toList(), OutcomeNodes.OUTCOME_LIST)
          .forEach(recent::addAll);
    }
  }

  /** Returns the outcomes that are in no run yet. */
  public List<KeyOutcome> listRecent() {
    return List.copyOf(recent);
  }

  /**
   * Returns whether the next {@link #writeOutcomes} may add {@code stored} again, to extend its
   * retention. A recent outcome has no need, and the key of an expired one may have a new outcome.
   */
  public boolean canRenew(StoredOutcome stored) {
    return stored.runId() >= writtenRuns.firstRunId()
        && stored.runId() < writtenRuns.getNextRunId();
  }

  /**
   * Writes the successor of {@code current}, which is the result of the previous call or a
   * checkpoint's copy of it.
   */
  public OutcomeUpdate writeOutcomes(
      NodeWriter writer, @Nullable NodeRef current, List<KeyOutcome> added) {
    long nowMillis = startMillis + clock.getElapsedSince(startNanos).toMillis();
    Manifest manifest;
    if (current == null) {
      NodeRef noRuns = writer.write(OutcomeNodes.RUN_LIST, new RunList(0, List.of()));
      manifest = new Manifest(nowMillis, nowMillis, List.of(), noRuns, /* refusalEndRunId= */ 0);
    } else {
      manifest = writer.read(current, OutcomeNodes.MANIFEST);
      writer.supersede(current);
    }
    long recentSinceMillis = recent.isEmpty() ? nowMillis : manifest.recentSinceMillis();
    recent.addAll(added);

    RunList storedRuns = writer.read(manifest.runs(), OutcomeNodes.RUN_LIST);
    long refusalEndRunId =
        manifest.refusalEndRunId() == Manifest.UNKNOWN_RUN_ID
                || added.stream().anyMatch(each -> each.outcome() instanceof Outcome.Refused)
            ? storedRuns.getNextRunId() + 1
            : manifest.refusalEndRunId();
    RunList runs = removeExpired(storedRuns, nowMillis);
    List<Segment> segments = new ArrayList<>(manifest.segments());
    EliasFanoSet newRunFilter = null;
    if (recent.size() >= policy.runSize()
        || nowMillis - recentSinceMillis > policy.getMaxRecentAge().toMillis()) {
      newRunFilter = PrefixFilter.collectPrefixes(recent);
      runs = appendRun(writer, runs, newRunFilter, nowMillis);
      segments.forEach(segment -> writer.supersede(segment.ref()));
      segments.clear();
      recent.clear();
    } else if (!added.isEmpty()) {
      appendSegment(writer, segments, added.size());
    }
    writtenRuns = runs;
    NodeRef runsRef =
        runs.equals(storedRuns) ? manifest.runs() : writer.write(OutcomeNodes.RUN_LIST, runs);
    Manifest next = new Manifest(nowMillis, recentSinceMillis, segments, runsRef, refusalEndRunId);
    return new OutcomeUpdate(writer.write(OutcomeNodes.MANIFEST, next), runs, added, newRunFilter);
  }

  private RunList removeExpired(RunList list, long nowMillis) {
    long expiredBeforeMillis = nowMillis - policy.retention().toMillis();
    if (list.runs().isEmpty() || list.runs().getFirst().sealedAtMillis() >= expiredBeforeMillis) {
      return list;
    }
    List<Run> kept =
        list.runs().stream().dropWhile(run -> run.sealedAtMillis() < expiredBeforeMillis).toList();
    return new RunList(list.getNextRunId() - kept.size(), kept);
  }

  private RunList appendRun(NodeWriter writer, RunList list, EliasFanoSet filter, long nowMillis) {
    List<Run> runs = new ArrayList<>(list.runs());
    runs.add(
        new Run(
            list.getNextRunId(),
            nowMillis,
            /* hasBloomFilter= */ false,
            writer.write(OutcomeNodes.FILTER, filter),
            SortedRun.writeRun(writer, recent)));
    return new RunList(list.firstRunId(), runs);
  }

  /** Merges like a carry in a counter, so levels never increase along {@code segments}. */
  private void appendSegment(NodeWriter writer, List<Segment> segments, int addedCount) {
    int level = 0;
    int outcomeCount = addedCount;
    int mergedCount = MERGE_FAN_IN - 1;
    while (segments.size() >= mergedCount
        && segments.get(segments.size() - mergedCount).level() == level) {
      for (int index = 0; index < mergedCount; index++) {
        Segment merged = segments.removeLast();
        outcomeCount += merged.outcomeCount();
        writer.supersede(merged.ref());
      }
      level++;
    }
    List<KeyOutcome> content =
        List.copyOf(recent.subList(recent.size() - outcomeCount, recent.size()));
    segments.add(
        new Segment(level, outcomeCount, writer.write(OutcomeNodes.OUTCOME_LIST, content)));
  }
}
