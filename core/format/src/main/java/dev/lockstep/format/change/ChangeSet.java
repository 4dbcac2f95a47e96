package dev.lockstep.format.change;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.PredicateCodec;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EncodedContents;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** All that one commit does and depends on. Rebasing it writes metadata only. */
public record ChangeSet(List<Change> changes, ReadSet readSet, String message) {
  public ChangeSet {
    changes = List.copyOf(changes);
  }

  public static ChangeSet of(Change... changes) {
    return new ChangeSet(List.of(changes), ReadSet.EMPTY, "");
  }

  public boolean isMaintenance() {
    return !changes.isEmpty()
        && changes.stream()
            .allMatch(
                change ->
                    change instanceof Change.Maintenance
                        || change instanceof Change.EditBranches(BranchChange.CheckBranch _));
  }

  public FeatureSet getRequiredFeatures() {
    FeatureSet features = FeatureSet.NONE;
    for (Change change : changes) {
      features =
          features.plus(
              change instanceof Change.WriteRows(_, EncodedContents contents, _)
                  ? contents.getDeclaredFeatures()
                  : change.getRequiredFeatures());
    }
    return features;
  }

  /** Returns the existing tables that the commit changes. */
  public List<TableTarget> listTargets() {
    return changes.stream()
        .filter(Change.OnTable.class::isInstance)
        .map(change -> ((Change.OnTable) change).target())
        .distinct()
        .toList();
  }

  /** Returns the tables that it changes or has read. */
  public List<TableName> listUsedTables() {
    return Stream.concat(listTargets().stream(), readSet.reads().stream().map(TableRead::target))
        .map(TableTarget::name)
        .distinct()
        .toList();
  }

  public List<BranchChange> listBranchChanges() {
    List<BranchChange> branchChanges = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.EditBranches(var branchChange)) {
        branchChanges.add(branchChange);
      }
    }
    return branchChanges;
  }

  /** Returns whether the files of the commit can move into the sequencer's metadata pack. */
  public boolean canEmbedFiles() {
    return listBranchChanges().stream()
        .noneMatch(
            change ->
                change instanceof BranchChange.WriteBranch
                    || change instanceof BranchChange.CheckBranch);
  }

  /** Returns the row writes of users, in order. */
  public List<Change.WriteRows> listWrites() {
    List<Change.WriteRows> writes = new ArrayList<>(changes.size());
    for (Change change : changes) {
      switch (change) {
        case Change.WriteRows write -> writes.add(write);
        case Change.RestoreEntries _, Change.Compact _, Change.WithoutEntries _ -> {}
      }
    }
    return writes;
  }

  /** Returns the row writes to the table {@code tableId}, in order. */
  public List<Change.WriteRows> listWrites(long tableId) {
    List<Change.WriteRows> writes = listWrites();
    writes.removeIf(write -> write.target().tableId() != tableId);
    return writes;
  }

  public ByteString toBytes() {
    var proto =
        ChangeProtos.ChangeSet.newBuilder()
            .setMessage(message)
            .setRequiredFeatures(getRequiredFeatures().bits())
            .setBaseVersion(readSet.baseVersion());
    changes.forEach(change -> proto.addChanges(ChangeCodec.encode(change)));
    for (TableRead read : readSet.reads()) {
      PendingVersion pendingBase = read.pendingBase();
      proto
          .addReadsBuilder()
          .setPendingEpoch(pendingBase == null ? 0 : pendingBase.epoch())
          .setPendingVersion(pendingBase == null ? 0 : pendingBase.version())
          .setTarget(read.target().toProto())
          .addAllPredicates(Lists.transform(read.predicates(), PredicateCodec::encodePredicate))
          .setReadsWrittenKeys(read.readsWrittenKeys());
    }
    readSet.definitions().forEach(read -> proto.addDefinitionReads(read.toProto()));
    return proto.build().toByteString();
  }

  /** Contents of writes, and predicates of reads, are decoded and checked on their first use. */
  public static ChangeSet fromBytes(ByteString bytes) {
    var proto = Messages.parseWithoutCopying(ChangeProtos.ChangeSet.parser(), bytes);
    // Decoding would silently drop the fields of an unknown feature.
    FeatureSet features = new FeatureSet(proto.getRequiredFeatures());
    features.checkSupported("the commit", ErrorCode.INVALID_REQUEST);
    List<TableRead> reads =
        Lists.transform(
            proto.getReadsList(),
            read ->
                new TableRead(
                    TableTarget.fromProto(read.getTarget()),
                    new EncodedPredicates(read.getPredicatesList()),
                    read.getReadsWrittenKeys(),
                    read.getPendingVersion() == 0
                        ? null
                        : new PendingVersion(read.getPendingEpoch(), read.getPendingVersion())));
    return new ChangeSet(
        Lists.transform(proto.getChangesList(), change -> ChangeCodec.decode(change, features)),
        new ReadSet(
            proto.getBaseVersion(),
            reads,
            Lists.transform(proto.getDefinitionReadsList(), DefinitionRead::fromProto)),
        proto.getMessage());
  }
}
