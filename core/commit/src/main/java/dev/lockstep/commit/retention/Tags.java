package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The named versions, which never expire.
 *
 * @param changeCount increases with every change, and names the backup in the object store
 */
record Tags(long changeCount, SortedMap<String, Long> versions) {
  static final Tags EMPTY = new Tags(0, ImmutableSortedMap.of());

  /** With the name length, keeps the retention record within one catalog transaction. */
  private static final int MAX_COUNT = 1_000;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,99}");

  Tags {
    versions = ImmutableSortedMap.copyOfSorted(versions);
  }

  long getVersion(String name) {
    Long version = versions.get(name);
    if (version == null) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND, "tag '%s' does not exist".formatted(name));
    }
    return version;
  }

  /** Adds a tag. Repeating the call changes nothing, but a tag is never moved. */
  Tags add(String name, long version) {
    if (!NAME.matcher(name).matches()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "tag '%s' must be 1 to 100 letters, digits and . _ : - and start with a letter or digit"
              .formatted(name));
    }
    Long existing = versions.get(name);
    if (existing != null) {
      if (existing == version) {
        return this;
      }
      throw new LockstepException(
          ErrorCode.CONFLICT,
          "tag '%s' already names version %d; delete it first".formatted(name, existing));
    }
    if (versions.size() >= MAX_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the limit of %d tags is reached; delete one first".formatted(MAX_COUNT));
    }
    SortedMap<String, Long> changed = new TreeMap<>(versions);
    changed.put(name, version);
    return new Tags(changeCount + 1, changed);
  }

  Tags remove(String name) {
    SortedMap<String, Long> changed = new TreeMap<>(versions);
    return changed.remove(name) == null ? this : new Tags(changeCount + 1, changed);
  }

  RetentionProtos.Tags toProto() {
    return RetentionProtos.Tags.newBuilder()
        .setChangeCount(changeCount)
        .putAllVersions(versions)
        .build();
  }

  static Tags fromProto(RetentionProtos.Tags proto) {
    return new Tags(proto.getChangeCount(), new TreeMap<>(proto.getVersionsMap()));
  }
}
