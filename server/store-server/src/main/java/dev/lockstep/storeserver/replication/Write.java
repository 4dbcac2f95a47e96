package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the version of {@code key} if the current one satisfies {@code precondition}.
 *
 * @param content staged under the id of {@code version}; null for a tombstone
 */
public record Write(
    ByteString key,
    ObjectVersion version,
    @Nullable StagedContent content,
    Predicate<ObjectVersion> precondition) {
  /** Returns a write that deletes {@code key}. Its precondition fails if the key is absent. */
  public static Write createDelete(ByteString key) {
    ObjectVersion tombstone = ObjectVersion.newBuilder().setId(ContentFiles.generateId()).build();
    return new Write(key, tombstone, null, ObjectVersion::getExists);
  }
}
