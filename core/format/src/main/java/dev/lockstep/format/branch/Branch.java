package dev.lockstep.format.branch;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.BranchProtos;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Unpublished commits on a base, which is the version that created the branch. The ledger counts a
 * reference to each file of its commits and of its check.
 *
 * @param commits a {@link BranchCommit#TREE}
 * @param check a {@link BranchCheck} of all present commits
 */
public record Branch(
    BranchId id,
    Instant createdAt,
    Instant expiresAt,
    BranchSummary summary,
    @Nullable NodeRef commits,
    @Nullable NodeRef check) {
  /** A base keeps deleted rows, so this counts toward their erasure deadline. */
  public static final Duration MAX_LIFETIME = Duration.ofHours(24);

  /** Each base is a range of the retention record, which has a bounded size. */
  public static final int MAX_BRANCH_COUNT = 64;

  public static final Tree<Branch, TreeType.NoSummary> TREE =
      new Tree<>(TreeType.withoutSummary(16, new Codec()));

  public static ByteString toKey(String name) {
    return ByteString.copyFromUtf8(Identifiers.normalize(name));
  }

  /** Returns the branches in name order, with the expired ones that have not been dropped yet. */
  public static List<Branch> listBranches(Snapshot snapshot) {
    return listBranches(snapshot.getReader(), BranchIndex.read(snapshot).branches());
  }

  public static List<Branch> listBranches(NodeReader reader, @Nullable NodeRef root) {
    return TREE.listRange(reader, root, ByteString.EMPTY, /* toKey= */ null, Integer.MAX_VALUE);
  }

  public static List<Long> listBaseVersions(Snapshot snapshot) {
    return listBranches(snapshot).stream().map(branch -> branch.id.baseVersion()).toList();
  }

  /** Also finds an expired branch that has not been dropped yet. */
  public static Optional<Branch> findBranch(Snapshot snapshot, String name) {
    return TREE.find(snapshot.getReader(), BranchIndex.read(snapshot).branches(), toKey(name));
  }

  public boolean isExpired(Instant now) {
    return !now.isBefore(expiresAt);
  }

  /** Returns the commits, oldest first. */
  public List<BranchCommit> readCommits(NodeReader reader) {
    return reader.readAll(
        BranchCommit.TREE.listRange(
            reader, commits, ByteString.EMPTY, /* toKey= */ null, Integer.MAX_VALUE),
        BranchCommit.CODEC);
  }

  public Optional<BranchCheck> findCheck(NodeReader reader) {
    return Optional.ofNullable(check).map(ref -> reader.read(ref, BranchCheck.CODEC));
  }

  /** Returns an entry for each file that the branch references. */
  public List<FileEntry> listEntries(NodeReader reader) {
    return Stream.concat(
            readCommits(reader).stream().map(BranchCommit::listEntries),
            findCheck(reader).stream().map(BranchCheck::listEntries))
        .flatMap(List::stream)
        .toList();
  }

  private static final class Codec implements NodeCodec<Branch> {
    @Override
    public ByteString encode(Branch branch, List<NodeRef> children) {
      Optional.ofNullable(branch.commits).ifPresent(children::add);
      Optional.ofNullable(branch.check).ifPresent(children::add);
      return BranchProtos.Branch.newBuilder()
          .setId(branch.id.toProto())
          .setCreatedAtMicros(Timestamps.toMicros(branch.createdAt))
          .setExpiresAtMicros(Timestamps.toMicros(branch.expiresAt))
          .setSummary(branch.summary.toProto())
          .setHasCommits(branch.commits != null)
          .setHasCheck(branch.check != null)
          .build()
          .toByteString();
    }

    @Override
    public Branch decode(ByteString payload, Iterator<NodeRef> children) {
      var proto = Messages.parse(BranchProtos.Branch.parser(), payload);
      return new Branch(
          BranchId.fromProto(proto.getId()),
          Timestamps.toInstant(proto.getCreatedAtMicros()),
          Timestamps.toInstant(proto.getExpiresAtMicros()),
          BranchSummary.fromProto(proto.getSummary()),
          proto.getHasCommits() ? children.next() : null,
          proto.getHasCheck() ? children.next() : null);
    }
  }
}
