package dev.lockstep.commit.sequencer;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a commit from referencing an upload that a bundled store of one member has lost by a
 * restart on an older copy. That store refuses only clients that have seen the lost writes, which
 * an idle sequencer has not. After the listing it has, so a later restart refuses its pack.
 */
record UploadCheck(ObjectStore store) {
  /** Returns the key of a missing object of the attempt. Does no I/O on any other store. */
  Optional<String> findLostObject(
      StagingPrefix prefix, ChangeSet changeSet, boolean isPackAttached) {
    if (store.getServerStartCount() == 0) {
      return Optional.empty();
    }
    Set<String> keys =
        changeSet.changes().stream()
            .flatMap(UploadCheck::streamContents)
            .flatMap(content -> content.findFile().stream())
            .map(file -> file.location().objectKey())
            .filter(key -> key.startsWith(prefix.getPrefix()))
            .collect(Collectors.toCollection(TreeSet::new));
    if (isPackAttached) {
      keys.remove(prefix.getDataPackKey());
    }
    if (!keys.isEmpty()) {
      store.streamObjects(prefix.getPrefix()).forEach(object -> keys.remove(object.key()));
    }
    return keys.stream().findFirst();
  }

  private static Stream<EntryContent> streamContents(Change change) {
    return switch (change) {
      case Change.WriteRows write -> write.contents().stream();
      case Change.Compact compact -> compact.contents().stream();
      default -> Stream.empty();
    };
  }
}
