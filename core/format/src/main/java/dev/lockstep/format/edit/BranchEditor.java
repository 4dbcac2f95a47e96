package dev.lockstep.format.edit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchCommit;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.branch.BranchIndex;
import dev.lockstep.format.branch.BranchSummary;
import dev.lockstep.format.branch.Revert;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies the {@link BranchChange}s of one commit. Not thread-safe. */
final class BranchEditor {
  /** Each revert removes up to this many records of expired versions. */
  private static final int MAX_PRUNED_REVERT_COUNT = 32;

  /** Entries that reference their objects from this commit on. */
  final List<FileEntry> addedEntries = new ArrayList<>();

  /** Entries that no longer reference their objects. */
  final List<FileEntry> removedEntries = new ArrayList<>();

  private final NodeWriter writer;
  private final long version;
  private final Instant now;
  private final @Nullable NodeRef versionIndex;
  private @Nullable NodeRef branches;
  private @Nullable NodeRef reverts;

  /** Without a {@code versionIndex}, no record of a revert is removed. */
  BranchEditor(NodeWriter writer, long version, Instant now, @Nullable NodeRef versionIndex) {
    this.writer = writer;
    this.version = version;
    this.now = now;
    this.versionIndex = versionIndex;
  }

  /** Returns the index after {@code changeSet}. Call it once. */
  @Nullable NodeRef applyChanges(@Nullable NodeRef indexRef, ChangeSet changeSet) {
    List<BranchChange> changes = changeSet.listBranchChanges();
    if (changes.isEmpty()) {
      return indexRef;
    }
    BranchIndex index = BranchIndex.read(writer, indexRef);
    branches = index.branches();
    reverts = index.reverts();
    changes.forEach(this::applyChange);
    return branches == null && reverts == null
        ? null
        : writer.write(BranchIndex.CODEC, new BranchIndex(branches, reverts));
  }

  private void applyChange(BranchChange change) {
    switch (change) {
      case BranchChange.CreateBranch(String name, Duration lifetime) ->
          createBranch(name, lifetime);
      case BranchChange.DropBranch(BranchId id) -> removeBranch(getBranch(id));
      case BranchChange.WriteBranch write -> addCommit(write);
      case BranchChange.CheckBranch(BranchId id, long lastVersion, BranchCheck check) ->
          replaceCheck(getUnchangedBranch(id, lastVersion), check.assignObjectVersions(version));
      case BranchChange.PublishBranch(BranchId id, long lastVersion, _) ->
          removeBranch(getUnchangedBranch(id, lastVersion));
      case BranchChange.MarkReverted(long revertedVersion) -> markReverted(revertedVersion);
    }
  }

  private void createBranch(String name, Duration lifetime) {
    BranchId id = new BranchId(name, version);
    if (Branch.TREE.find(writer, branches, Branch.toKey(name)).isPresent()) {
      throw new ChangeRefusedException(id, "already exists");
    }
    if (Branch.listBranches(writer, branches).size() >= Branch.MAX_BRANCH_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the warehouse has the limit of %d branches; publish or drop one"
              .formatted(Branch.MAX_BRANCH_COUNT));
    }
    putBranch(name, new Branch(id, now, now.plus(lifetime), BranchSummary.EMPTY, null, null));
  }

  private void removeBranch(Branch branch) {
    removedEntries.addAll(branch.listEntries(writer));
    putBranch(branch.id().name(), null);
  }

  private void addCommit(BranchChange.WriteBranch write) {
    Branch branch = getBranch(write.branch());
    BranchSummary summary = branch.summary();
    long conflictVersion =
        write.readTableIds().stream()
            .mapToLong(tableId -> summary.lastVersionsByTableId().getOrDefault(tableId, 0L))
            .reduce(summary.lastDefinitionVersion(), Math::max);
    if (conflictVersion > write.readVersion()) {
      throw new ChangeRefusedException(
          branch.id(),
          "was changed by version %d, after this commit read it at version %d"
              .formatted(conflictVersion, write.readVersion()));
    }
    BranchCommit commit = new BranchCommit(version, write.commit());
    NodeRef commitRef = writer.write(BranchCommit.CODEC, commit);
    var edits = BranchCommit.TREE.createEdits();
    edits.put(VersionIndex.toKey(version), Optional.of(commitRef));
    addEntries(commit.listEntries());
    // The check does not cover the conditions of the new commit.
    branch.findCheck(writer).ifPresent(check -> removedEntries.addAll(check.listEntries()));
    putBranch(
        branch.id().name(),
        new Branch(
            branch.id(),
            branch.createdAt(),
            branch.expiresAt(),
            summary.addCommit(commit, commitRef.length()),
            BranchCommit.TREE.update(writer, branch.commits(), edits),
            /* check= */ null));
  }

  private void replaceCheck(Branch branch, BranchCheck check) {
    addEntries(check.listEntries());
    branch.findCheck(writer).ifPresent(old -> removedEntries.addAll(old.listEntries()));
    putBranch(
        branch.id().name(),
        new Branch(
            branch.id(),
            branch.createdAt(),
            branch.expiresAt(),
            branch.summary(),
            branch.commits(),
            writer.write(BranchCheck.CODEC, check)));
  }

  private void addEntries(List<FileEntry> entries) {
    for (FileEntry entry : entries) {
      for (FileLocation file : entry.content().listFiles()) {
        checkArgument(
            !file.isInMetadataPack() && !file.isImported(), "a branch cannot own file=%s", file);
      }
    }
    addedEntries.addAll(entries);
  }

  private void markReverted(long revertedVersion) {
    ByteString key = VersionIndex.toKey(revertedVersion);
    Optional<Revert> earlier = Revert.TREE.find(writer, reverts, key);
    if (earlier.isPresent()) {
      throw new ChangeRefusedException(
          "version " + revertedVersion,
          "was already reverted by version " + earlier.get().revertingVersion());
    }
    var edits = Revert.TREE.createEdits();
    for (Revert revert :
        Revert.TREE.listRange(writer, reverts, ByteString.EMPTY, null, MAX_PRUNED_REVERT_COUNT)) {
      // The versions of the open batch are not indexed yet, but a later one proves that these were.
      if (!hasVersionBetween(revert.version(), revert.revertingVersion() + 1)
          && hasVersionBetween(revert.revertingVersion(), Long.MAX_VALUE)) {
        edits.put(VersionIndex.toKey(revert.version()), Optional.empty());
      }
    }
    edits.put(key, Optional.of(new Revert(revertedVersion, version)));
    reverts = Revert.TREE.update(writer, reverts, edits);
  }

  private boolean hasVersionBetween(long start, long end) {
    return new HoldEditor(writer, versionIndex, version).hasVersionBetween(start, end);
  }

  private Branch getBranch(BranchId id) {
    return Branch.TREE
        .find(writer, branches, Branch.toKey(id.name()))
        .filter(branch -> branch.id().baseVersion() == id.baseVersion())
        .orElseThrow(() -> new ChangeRefusedException(id, "was published or dropped"));
  }

  private Branch getUnchangedBranch(BranchId id, long lastVersion) {
    Branch branch = getBranch(id);
    if (branch.summary().lastVersion() != lastVersion) {
      throw new ChangeRefusedException(
          id, "was changed by version " + branch.summary().lastVersion());
    }
    return branch;
  }

  /** Removes the branch if {@code branch} is null. */
  private void putBranch(String name, @Nullable Branch branch) {
    var edits = Branch.TREE.createEdits();
    edits.put(Branch.toKey(name), Optional.ofNullable(branch));
    branches = Branch.TREE.update(writer, branches, edits);
  }
}
