package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.proto.BackupManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a warehouse, with its tagged versions and the bases of its branches. */
record Backup(BackupManifest manifest) {
  private static final int KEYS_PER_BATCH = 100_000;

  RootPointer getPointer() {
    return RootPointer.fromBytes(manifest.getRootPointer());
  }

  /** Returns the versions of the tags, and the bases of the branches. */
  List<Long> listHeldVersions() {
    return Stream.concat(
            manifest.getTagsMap().values().stream(), manifest.getBranchBasesList().stream())
        .distinct()
        .toList();
  }

  VersionSet getVersions() {
    return VersionSet.union(
        Stream.concat(listHeldVersions().stream(), Stream.of(getPointer().version()))
            .map(VersionSet::of)
            .toList());
  }

  ObjectLedger openLedger(NodeReader reader) {
    return new ObjectLedger(reader, Head.read(reader, getPointer()).ledger());
  }

  /**
   * Visits the objects that this backup needs, in pages. It skips most of those that {@code base}
   * needs.
   */
  void visitObjects(
      NodeReader reader, @Nullable Backup base, Consumer<List<ObjectRecord>> visitor) {
    VersionSet versions = getVersions();
    List<SourceHold> holds = Head.read(reader, getPointer()).listSourceHolds(reader);
    Predicate<ObjectRecord> filter = versions.createObjectFilter(holds);
    // A hold needs objects whose records have not changed.
    boolean skipsBase =
        base != null && isExtensionOf(base) && holds.stream().noneMatch(versions::needsHold);
    openLedger(reader)
        .visitLeavesAfter(
            skipsBase ? requireNonNull(base).getPointer().getSequence() : 0,
            page -> visitor.accept(page.stream().filter(filter).toList()));
  }

  /** Visits the keys of all objects that this backup needs, in batches that suit a listing. */
  void visitKeys(NodeReader reader, Consumer<List<String>> visitor) {
    List<String> batch = new ArrayList<>();
    visitObjects(
        reader,
        null,
        page -> {
          page.forEach(object -> batch.add(object.objectKey()));
          if (batch.size() >= KEYS_PER_BATCH) {
            visitor.accept(batch);
            batch.clear();
          }
        });
    visitor.accept(batch);
  }

  /** Returns false if this backup can need an unchanged record that {@code base} does not. */
  private boolean isExtensionOf(Backup base) {
    RootPointer basePointer = base.getPointer();
    VersionSet baseVersions = base.getVersions();
    // After another epoch, a catalog restore may have discarded the base.
    return basePointer.head().pack().epoch() == getPointer().head().pack().epoch()
        && basePointer.getSequence() <= getPointer().getSequence()
        && listHeldVersions().stream()
            .allMatch(version -> version > basePointer.version() || baseVersions.contains(version));
  }
}
