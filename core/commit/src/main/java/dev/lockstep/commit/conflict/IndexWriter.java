package dev.lockstep.commit.conflict;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.conflict.IndexSegment.Link;
import dev.lockstep.commit.proto.CommitProtos.IndexSegmentRecord;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.Head;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Adds each pack's writes to the {@link ConflictIndex}. One instance serves one term. Only {@link
 * #setRetentionPolicy} is thread-safe.
 *
 * <p>A pack gets one segment, and {@link #FAN_IN} segments of one level merge. A merge copies
 * hashes and bounds of rows that may have been deleted, so segments merge only within a generation,
 * which lasts a small part of the retention period, and only into packs with writes, which the next
 * erasure retires. A generation ends as one segment. Nothing removes expired segments: no reader
 * follows a link that ends before its base.
 */
public final class IndexWriter {
  private static final int FAN_IN = 16;
  private static final int CLOSED_LEVEL = 0;
  private static final int PACK_LEVEL = 1;

  /** Every pack repeats the root, so this many closed links of one level move into a directory. */
  private static final int DIRECTORY_FAN_IN = 8;

  /** The one directory of this level includes its predecessor. */
  private static final int LOWEST_LEVEL = -2;

  /** Keeps the versions of a generation within 31 bits. */
  private static final Duration MAX_COPY_AGE = Duration.ofHours(1);

  /** Each merge may add this multiple of a pack's own segment to the pack, so merges keep up. */
  private static final int MERGED_BYTES_PER_NEW_BYTE = 2;

  private final NodeReader reader;
  private final Scheduler scheduler;
  private final long startVersion;

  /** Oldest first: the closed generations, and then the open one in descending levels. */
  private final List<Link> links = new ArrayList<>();

  private final List<IndexEntry> newEntries = new ArrayList<>();
  private final List<SegmentMerge> merges = new ArrayList<>();
  private Instant openingTime = Instant.EPOCH;

  /** No write is copied later than this after it. */
  private volatile Duration maxCopyAge = Duration.ZERO;

  /** Continues the index of {@code head}, or starts one if it has none. */
  IndexWriter(Head head, NodeReader reader, Scheduler scheduler) {
    this.reader = reader;
    this.scheduler = scheduler;
    NodeRef rootRef = head.conflictIndex();
    if (rootRef == null) {
      this.startVersion = head.version();
    } else {
      IndexSegment root = reader.read(rootRef, IndexSegment.CODEC);
      this.startVersion = root.getStartVersion();
      openingTime = root.getOpeningTime();
      links.addAll(root.getChildren());
    }
  }

  /** Limits copies to a sixteenth of the period, or to a few seconds if that is short. */
  public void setRetentionPolicy(RetentionPolicy policy) {
    maxCopyAge = Comparators.min(policy.getSlack().multipliedBy(3).dividedBy(4), MAX_COPY_AGE);
  }

  /** Must be called for every write of rows. {@code digest} is an encoded {@code WriteDigest}. */
  public void addWrite(long tableId, long version, ByteString digest) {
    newEntries.add(new IndexEntry(tableId, version, version, 1, digest));
  }

  /** Returns the root for the head of a pack whose last version is {@code endVersion}. */
  public NodeRef writeRoot(NodeWriter writer, long endVersion, Instant now) {
    if (!newEntries.isEmpty()) {
      // The last quarter is left for the final merge.
      if (getRemainingTime(now).compareTo(maxCopyAge.dividedBy(4)) <= 0) {
        closeGeneration(writer, now);
      }
      // Other threads can read only the segments of earlier packs.
      startMerges(now);
      newEntries.sort(Comparator.comparingLong(IndexEntry::tableId));
      IndexSegmentRecord segment =
          IndexSegmentRecord.newBuilder().setOnlyBlock(IndexBlock.of(newEntries).proto()).build();
      newEntries.clear();
      NodeRef ref = writer.writeUnreferenced(IndexSegment.CODEC, new IndexSegment(segment));
      links.add(new Link(ref, endVersion, PACK_LEVEL));
      merges.removeIf(
          merge ->
              merge.hasFailed()
                  || tryFinishMerge(merge, writer, MERGED_BYTES_PER_NEW_BYTE * ref.length()));
    }
    IndexSegmentRecord root =
        IndexSegment.createParent(links)
            .setStartVersion(startVersion)
            .setOpenedAtMillis(openingTime.toEpochMilli())
            .build();
    return writer.writeUnreferenced(IndexSegment.CODEC, new IndexSegment(root));
  }

  /** Returns for how long the open generation may be copied. The clock can jump back. */
  private Duration getRemainingTime(Instant now) {
    return maxCopyAge.minus(Duration.between(openingTime, now).abs());
  }

  private void closeGeneration(NodeWriter writer, Instant now) {
    merges.clear();
    for (int level = CLOSED_LEVEL;
        level > LOWEST_LEVEL && listLinks(level).size() >= DIRECTORY_FAN_IN;
        level--) {
      List<Link> children =
          new ArrayList<>(level - 1 == LOWEST_LEVEL ? listLinks(LOWEST_LEVEL) : List.of());
      children.addAll(listLinks(level));
      replaceWithDirectory(writer, children, level - 1);
    }
    List<Link> open = links.stream().filter(link -> link.level() > CLOSED_LEVEL).toList();
    if (open.size() == 1) {
      Link only = links.removeLast();
      links.add(new Link(only.ref(), only.endVersion(), CLOSED_LEVEL));
    } else if (!open.isEmpty()) {
      replaceWithDirectory(writer, open, CLOSED_LEVEL);
      if (getRemainingTime(now).isPositive()) {
        startMerge(open, List.of(links.getLast()), CLOSED_LEVEL, now);
      }
    }
    openingTime = now;
  }

  private void startMerges(Instant now) {
    for (int level : links.stream().map(Link::level).distinct().toList()) {
      List<Link> inputs = listLinks(level);
      if (level > CLOSED_LEVEL
          && inputs.size() >= FAN_IN
          && merges.stream().noneMatch(merge -> merge.resultLevel == level + 1)) {
        startMerge(inputs, inputs, level + 1, now);
      }
    }
  }

  private void startMerge(List<Link> inputs, List<Link> replaced, int resultLevel, Instant now) {
    Deadline deadline = Deadline.createAfter(scheduler, getRemainingTime(now));
    merges.add(new SegmentMerge(inputs, replaced, resultLevel, deadline, reader, scheduler));
  }

  private boolean tryFinishMerge(SegmentMerge merge, NodeWriter writer, int maxBytes) {
    Optional<IndexSegment> result = merge.writeBlocks(writer, maxBytes);
    result.ifPresent(
        segment -> replaceLinks(writer, merge.replacedLinks, segment, merge.resultLevel));
    return result.isPresent();
  }

  private List<Link> listLinks(int level) {
    return links.stream().filter(link -> link.level() == level).toList();
  }

  private void replaceWithDirectory(NodeWriter writer, List<Link> replaced, int level) {
    replaceLinks(
        writer, replaced, new IndexSegment(IndexSegment.createParent(replaced).build()), level);
  }

  private void replaceLinks(
      NodeWriter writer, List<Link> replaced, IndexSegment parent, int level) {
    int startIndex = Collections.indexOfSubList(links, replaced);
    links.subList(startIndex, startIndex + replaced.size()).clear();
    NodeRef ref = writer.writeUnreferenced(IndexSegment.CODEC, parent);
    links.add(startIndex, new Link(ref, replaced.getLast().endVersion(), level));
  }
}
