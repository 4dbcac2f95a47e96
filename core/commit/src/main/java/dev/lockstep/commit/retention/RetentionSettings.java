package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the retention record that survives the loss of the catalog.
 *
 * @param changeCount increases with every change, and names the backup in the object store
 * @param tags the named versions, which never expire
 * @param policy null if the period of a warehouse of format version 1 is unknown
 * @param isBackedUp whether the backup named {@code changeCount} is known to exist
 * @param recentChangeIds the random ids of the last changes by requests, oldest first
 */
record RetentionSettings(
    long changeCount,
    SortedMap<String, Long> tags,
    @Nullable RetentionPolicy policy,
    boolean isBackedUp,
    List<Long> recentChangeIds) {
  static final RetentionSettings EMPTY =
      new RetentionSettings(0, ImmutableSortedMap.of(), null, true, List.of());

  private static final int MAX_CHANGE_ID_COUNT = 64;

  /** With the name length, keeps the retention record within one catalog transaction. */
  private static final int MAX_COUNT = 1_000;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,99}");

  RetentionSettings {
    tags = ImmutableSortedMap.copyOfSorted(tags);
    recentChangeIds = List.copyOf(recentChangeIds);
  }

  /**
   * Returns whether the change {@code changeId}, requested after {@code earlier}, has been applied.
   */
  boolean hasChange(long changeId, RetentionSettings earlier) {
    boolean isRecorded = recentChangeIds.contains(changeId);
    if (!isRecorded && changeCount - earlier.changeCount > MAX_CHANGE_ID_COUNT) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the outcome is unknown, because over %d other changes of the tags or the period ran meanwhile"
              .formatted(MAX_CHANGE_ID_COUNT));
    }
    return isRecorded;
  }

  RetentionSettings addChangeId(long changeId) {
    List<Long> ids =
        Stream.concat(recentChangeIds.stream(), Stream.of(changeId))
            .skip(Math.max(0, recentChangeIds.size() + 1 - MAX_CHANGE_ID_COUNT))
            .toList();
    return new RetentionSettings(changeCount, tags, policy, isBackedUp, ids);
  }

  long getTaggedVersion(String name) {
    Long version = tags.get(name);
    if (version == null) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND, "tag '%s' does not exist".formatted(name));
    }
    return version;
  }

  /** Adds a tag. Repeating the call changes nothing, but a tag is never moved. */
  RetentionSettings addTag(String name, long version) {
    if (!NAME.matcher(name).matches()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "tag '%s' must be 1 to 100 letters, digits and . _ : - and start with a letter or digit"
              .formatted(name));
    }
    Long existing = tags.get(name);
    if (existing != null) {
      if (existing == version) {
        return this;
      }
      throw new LockstepException(
          ErrorCode.CONFLICT,
          "tag '%s' already names version %d; delete it first".formatted(name, existing));
    }
    if (tags.size() >= MAX_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the limit of %d tags is reached; delete one first".formatted(MAX_COUNT));
    }
    SortedMap<String, Long> changed = new TreeMap<>(tags);
    changed.put(name, version);
    return createSuccessor(changed, policy);
  }

  RetentionSettings removeTag(String name) {
    SortedMap<String, Long> changed = new TreeMap<>(tags);
    return changed.remove(name) == null ? this : createSuccessor(changed, policy);
  }

  RetentionSettings withPolicy(RetentionPolicy newPolicy) {
    return createSuccessor(tags, newPolicy);
  }

  private RetentionSettings createSuccessor(
      SortedMap<String, Long> newTags, @Nullable RetentionPolicy newPolicy) {
    return new RetentionSettings(changeCount + 1, newTags, newPolicy, false, recentChangeIds);
  }

  RetentionSettings markBackedUp() {
    return new RetentionSettings(changeCount, tags, policy, true, recentChangeIds);
  }

  RetentionProtos.RetentionSettings toProto() {
    var proto =
        RetentionProtos.RetentionSettings.newBuilder()
            .setChangeCount(changeCount)
            .putAllTags(tags)
            .setIsBackedUp(isBackedUp)
            .addAllRecentChangeIds(recentChangeIds);
    if (policy != null) {
      proto.setPeriodMillis(policy.period().toMillis());
    }
    return proto.build();
  }

  static RetentionSettings fromProto(RetentionProtos.RetentionSettings proto) {
    return new RetentionSettings(
        proto.getChangeCount(),
        new TreeMap<>(proto.getTagsMap()),
        proto.hasPeriodMillis() ? RetentionPolicy.ofMillis(proto.getPeriodMillis()) : null,
        proto.getIsBackedUp(),
        proto.getRecentChangeIdsList());
  }
}
