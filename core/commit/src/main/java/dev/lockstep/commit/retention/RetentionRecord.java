package dev.lockstep.commit.retention;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The versions that must stay readable. It holds no timestamp and its size is bounded.
 *
 * <p>Time is divided into generations. The open one holds the version that was the latest when it
 * opened, all later ones, and whatever is pinned meanwhile. A generation is dropped once those that
 * opened after it have lasted, by their rotators' monotonic clocks, for the period plus the slack.
 *
 * @param retained only ever shrinks, so a version that cleanup saw expired cannot be pinned again
 * @param generations oldest first; the last one is open
 * @param rotationCount identifies the open generation
 */
record RetentionRecord(
    VersionSet retained, List<Generation> generations, long rotationCount, Tags tags) {
  /** Further pins widen existing ranges, which only keeps more versions. */
  private static final int MAX_RANGES_PER_GENERATION = 128;

  /** {@code duration} is at most the time for which the generation was open; zero while it is. */
  record Generation(Duration duration, VersionSet versions) {}

  RetentionRecord {
    generations = List.copyOf(generations);
  }

  static RetentionRecord createInitial(Tags tags) {
    VersionSet all = VersionSet.from(0);
    return new RetentionRecord(all, List.of(new Generation(Duration.ZERO, all)), 0, tags);
  }

  /** Returns whether {@code versions} stay readable for the period plus the slack from now. */
  boolean isPinned(VersionSet versions) {
    return retained.containsAll(versions) && generations.getLast().versions.containsAll(versions);
  }

  RetentionRecord pin(VersionSet versions) {
    checkRetained(versions);
    if (isPinned(versions)) {
      return this;
    }
    List<Generation> changed = new ArrayList<>(generations);
    VersionSet pinned = VersionSet.union(List.of(changed.removeLast().versions, versions));
    changed.add(new Generation(Duration.ZERO, pinned.coarsen(MAX_RANGES_PER_GENERATION)));
    return new RetentionRecord(retained, changed, rotationCount, tags);
  }

  RetentionRecord addTag(String name, long version) {
    checkRetained(VersionSet.of(version));
    return new RetentionRecord(retained, generations, rotationCount, tags.add(name, version));
  }

  RetentionRecord removeTag(String name) {
    return new RetentionRecord(retained, generations, rotationCount, tags.remove(name));
  }

  private void checkRetained(VersionSet versions) {
    if (!retained.containsAll(versions)) {
      throw createExpiredError(versions.getFirst());
    }
  }

  LockstepException createExpiredError(long version) {
    return new LockstepException(
        ErrorCode.VERSION_EXPIRED,
        "version %d is older than the retained history, which is complete from version %d; use a newer version, or pin or tag it in time"
            .formatted(version, retained.getLastRangeStart()));
  }

  /**
   * Closes the open generation, which has lasted for the rotation interval, and drops expired ones.
   */
  RetentionRecord rotate(RetentionPolicy policy, long latestVersion) {
    Deque<Generation> kept = new ArrayDeque<>();
    kept.add(new Generation(Duration.ZERO, VersionSet.from(latestVersion)));
    Duration age = Duration.ZERO;
    for (Generation generation : generations.reversed()) {
      if (age.compareTo(policy.period().plus(policy.getSlack())) >= 0) {
        break;
      }
      Duration duration =
          generation.duration.isZero() ? policy.getRotationInterval() : generation.duration;
      kept.addFirst(new Generation(duration, generation.versions));
      age = age.plus(duration);
    }
    List<VersionSet> needed = new ArrayList<>(kept.stream().map(Generation::versions).toList());
    tags.versions().values().forEach(version -> needed.add(VersionSet.of(version)));
    return new RetentionRecord(
        retained.intersect(VersionSet.union(needed)), List.copyOf(kept), rotationCount + 1, tags);
  }

  ByteString toBytes() {
    var proto =
        RetentionProtos.RetentionRecord.newBuilder()
            .addAllRetainedVersions(retained.toEndpoints())
            .setRotationCount(rotationCount)
            .setTags(tags.toProto());
    for (Generation generation : generations) {
      proto
          .addGenerationsBuilder()
          .setDurationMillis(generation.duration.toMillis())
          .addAllVersions(generation.versions.toEndpoints());
    }
    return proto.build().toByteString();
  }

  static RetentionRecord fromBytes(ByteString bytes) {
    var proto = Messages.parse(RetentionProtos.RetentionRecord.parser(), bytes);
    return new RetentionRecord(
        VersionSet.fromEndpoints(proto.getRetainedVersionsList()),
        Lists.transform(
            proto.getGenerationsList(),
            generation ->
                new Generation(
                    Duration.ofMillis(generation.getDurationMillis()),
                    VersionSet.fromEndpoints(generation.getVersionsList()))),
        proto.getRotationCount(),
        Tags.fromProto(proto.getTags()));
  }
}
