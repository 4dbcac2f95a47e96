package dev.lockstep.format.change;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.CompactRefs;
import dev.lockstep.format.pack.EvacuationPlan;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.SharedIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The stored form of a {@link Change}. */
final class ChangeCodec {
  private ChangeCodec() {}

  static ChangeProtos.Change encode(Change change) {
    var proto = ChangeProtos.Change.newBuilder();
    switch (change) {
      case Change.CreateDataset(String name) -> proto.setCreateDataset(name);
      case Change.DropDataset(String name) -> proto.setDropDataset(name);
      case Change.CreateTable(var name, long tableId, var schema) ->
          proto
              .getCreateTableBuilder()
              .setName(name.toProto())
              .setTableId(tableId)
              .setSchema(schema.toProto());
      case Change.AlterTable(var target, var schema) ->
          proto.getAlterTableBuilder().setTarget(target.toProto()).setSchema(schema.toProto());
      case Change.RenameTable(var target, var newName) ->
          proto.getRenameTableBuilder().setTarget(target.toProto()).setNewName(newName.toProto());
      case Change.DropTable(var target) -> proto.setDropTable(target.toProto());
      case Change.PutView(
              var name,
              String sql,
              var maxLengths,
              String template,
              String baseTable,
              boolean replace) ->
          proto
              .getPutViewBuilder()
              .setName(name.toProto())
              .setSql(sql)
              .addAllMaxLengths(maxLengths)
              .setPostgresTemplate(template)
              .setBaseTable(baseTable)
              .setReplace(replace);
      case Change.SignView(var name, var signature) ->
          proto.getSignViewBuilder().setName(name.toProto()).setSignature(signature.toProto());
      case Change.DropView(var name) -> proto.setDropView(name.toProto());
      case Change.MovePosition move -> proto.setMovePosition(encodeMovePosition(move));
      case Change.EditPolicy edit -> proto.setEditPolicy(encodeEditPolicy(edit));
      case Change.CopyPolicies(var target, long successorId, var schema) ->
          proto
              .getCopyPoliciesBuilder()
              .setTarget(target.toProto())
              .setSuccessorId(successorId)
              .setSuccessorSchema(schema.toProto());
      case Change.WriteRows(var target, var contents, var keyHashes) -> {
        var write = proto.getWriteRowsBuilder().setTarget(target.toProto());
        contents.forEach(content -> write.addContents(content.toProto().toByteString()));
        if (keyHashes != null) {
          write.setKeyHashes(keyHashes.toBytes());
        }
      }
      case Change.RestoreEntries restore -> proto.setRestoreEntries(encodeRestore(restore));
      case Change.AdoptEntries(var target) -> proto.setAdoptEntries(target.toProto());
      case Change.Compact compact -> proto.setCompact(encodeCompact(compact));
      case Change.EditBranches(var branchChange) ->
          proto.setBranchChange(BranchChangeCodec.encode(branchChange));
      case Change.Checkpoint(long packsBefore, long checkpointsBefore) ->
          proto
              .getCheckpointBuilder()
              .setPacksBefore(packsBefore)
              .setCheckpointsBefore(checkpointsBefore);
      case Change.RetireCheckpoints retire -> proto.setRetireCheckpoints(encodeRetirement(retire));
      case Change.Expire expire -> proto.setExpire(encodeExpire(expire));
      case Change.ReleaseDroppedTables _ ->
          proto.setReleaseDroppedTables(
              ChangeProtos.Change.ReleaseDroppedTables.getDefaultInstance());
    }
    return proto.build();
  }

  private static ChangeProtos.Change.Expire encodeExpire(Change.Expire expire) {
    var proto =
        ChangeProtos.Change.Expire.newBuilder()
            .addAllObjects(Lists.transform(expire.objects(), ObjectRecord::toProto));
    for (Range<Long> range : expire.versions()) {
      proto.addVersionRanges(range.lowerEndpoint()).addVersionRanges(range.upperEndpoint());
    }
    return proto.build();
  }

  private static ChangeProtos.Change.EditPolicy encodeEditPolicy(Change.EditPolicy edit) {
    var proto =
        ChangeProtos.Change.EditPolicy.newBuilder().setDataset(edit.dataset()).setName(edit.name());
    Optional.ofNullable(edit.table()).map(TableTarget::toProto).ifPresent(proto::setTable);
    Optional.ofNullable(edit.condition()).ifPresent(proto::setCondition);
    return proto.build();
  }

  /** {@code features} are those that the change set declares. */
  static Change decode(ChangeProtos.Change proto, FeatureSet features) {
    return switch (proto.getKindCase()) {
      case CREATE_DATASET -> new Change.CreateDataset(proto.getCreateDataset());
      case DROP_DATASET -> new Change.DropDataset(proto.getDropDataset());
      case CREATE_TABLE -> {
        var create = proto.getCreateTable();
        yield new Change.CreateTable(
            TableName.fromProto(create.getName()),
            create.getTableId(),
            TableSchema.fromProto(create.getSchema()));
      }
      case ALTER_TABLE -> {
        var alter = proto.getAlterTable();
        yield new Change.AlterTable(
            TableTarget.fromProto(alter.getTarget()), TableSchema.fromProto(alter.getSchema()));
      }
      case RENAME_TABLE -> {
        var rename = proto.getRenameTable();
        yield new Change.RenameTable(
            TableTarget.fromProto(rename.getTarget()), TableName.fromProto(rename.getNewName()));
      }
      case DROP_TABLE -> new Change.DropTable(TableTarget.fromProto(proto.getDropTable()));
      case PUT_VIEW -> {
        var view = proto.getPutView();
        yield new Change.PutView(
            TableName.fromProto(view.getName()),
            view.getSql(),
            view.getMaxLengthsList(),
            view.getPostgresTemplate(),
            view.getBaseTable(),
            view.getReplace());
      }
      case SIGN_VIEW ->
          new Change.SignView(
              TableName.fromProto(proto.getSignView().getName()),
              ViewSignature.fromProto(proto.getSignView().getSignature()));
      case DROP_VIEW -> new Change.DropView(TableName.fromProto(proto.getDropView()));
      case MOVE_POSITION -> decodeMovePosition(proto.getMovePosition());
      case EDIT_POLICY -> {
        var edit = proto.getEditPolicy();
        yield new Change.EditPolicy(
            edit.getDataset(),
            edit.hasTable() ? TableTarget.fromProto(edit.getTable()) : null,
            edit.getName(),
            edit.hasCondition() ? edit.getCondition() : null);
      }
      case COPY_POLICIES ->
          new Change.CopyPolicies(
              TableTarget.fromProto(proto.getCopyPolicies().getTarget()),
              proto.getCopyPolicies().getSuccessorId(),
              TableSchema.fromProto(proto.getCopyPolicies().getSuccessorSchema()));
      case WRITE_ROWS -> decodeWriteRows(proto.getWriteRows(), features);
      case RESTORE_ENTRIES -> decodeRestore(proto.getRestoreEntries());
      case ADOPT_ENTRIES -> new Change.AdoptEntries(TableTarget.fromProto(proto.getAdoptEntries()));
      case COMPACT -> decodeCompact(proto.getCompact());
      case CHECKPOINT ->
          new Change.Checkpoint(
              proto.getCheckpoint().getPacksBefore(), proto.getCheckpoint().getCheckpointsBefore());
      case RETIRE_CHECKPOINTS -> decodeRetirement(proto.getRetireCheckpoints());
      case EXPIRE ->
          new Change.Expire(
              Lists.transform(
                  Lists.partition(proto.getExpire().getVersionRangesList(), 2),
                  ends -> Range.closedOpen(ends.get(0), ends.get(1))),
              Lists.transform(proto.getExpire().getObjectsList(), ObjectRecord::fromProto));
      case RELEASE_DROPPED_TABLES -> new Change.ReleaseDroppedTables();
      case BRANCH_CHANGE ->
          new Change.EditBranches(BranchChangeCodec.decode(proto.getBranchChange()));
      case KIND_NOT_SET -> throw Messages.createUnknownKindError("Change");
    };
  }

  private static Change decodeWriteRows(ChangeProtos.Change.WriteRows proto, FeatureSet features) {
    List<EncodedContent> contents = new ArrayList<>(proto.getContentsCount());
    for (int index = 0; index < proto.getContentsCount(); index++) {
      contents.add(EncodedContent.parse(MessageReader.copyOf(proto.getContents(index))));
    }
    return new Change.WriteRows(
        TableTarget.fromProto(proto.getTarget()),
        new EncodedContents(contents, features),
        proto.hasKeyHashes() ? KeyHashes.fromBytes(proto.getKeyHashes()) : null);
  }

  private static ChangeProtos.Change.Compact encodeCompact(Change.Compact compact) {
    return ChangeProtos.Change.Compact.newBuilder()
        .setTarget(compact.target().toProto())
        .setSnapshotVersion(compact.snapshotVersion())
        .addAllRemovedPositions(Lists.transform(compact.removed(), FileEntry.Key::position))
        .addAllRemovedIds(Lists.transform(compact.removed(), FileEntry.Key::id))
        .addAllContents(Lists.transform(compact.contents(), EntryContent::toProto))
        .setPositionStride(compact.positionStride())
        .build();
  }

  private static Change decodeCompact(ChangeProtos.Change.Compact proto) {
    return new Change.Compact(
        TableTarget.fromProto(proto.getTarget()),
        proto.getSnapshotVersion(),
        IntStream.range(0, proto.getRemovedIdsCount())
            .mapToObj(i -> new FileEntry.Key(proto.getRemovedPositions(i), proto.getRemovedIds(i)))
            .toList(),
        Lists.transform(proto.getContentsList(), EntryContent::fromProto),
        proto.getPositionStride());
  }

  private static ChangeProtos.Change.MovePosition encodeMovePosition(Change.MovePosition move) {
    var proto =
        ChangeProtos.Change.MovePosition.newBuilder()
            .setDataset(move.dataset())
            .setStream(move.stream());
    Optional.ofNullable(move.expected()).ifPresent(proto::setExpected);
    Optional.ofNullable(move.next()).ifPresent(proto::setNext);
    return proto.build();
  }

  private static Change decodeMovePosition(ChangeProtos.Change.MovePosition move) {
    return new Change.MovePosition(
        move.getDataset(),
        move.getStream(),
        move.hasExpected() ? move.getExpected() : null,
        move.hasNext() ? move.getNext() : null);
  }

  private static ChangeProtos.Change.RetireCheckpoints encodeRetirement(
      Change.RetireCheckpoints retire) {
    EvacuationPlan plan = retire.plan();
    return ChangeProtos.Change.RetireCheckpoints.newBuilder()
        .setHeadEpoch(plan.headPack().epoch())
        .setHeadSequence(plan.headPack().sequence())
        .addAllCheckpointSequences(plan.checkpointSequences())
        .setAncestors(CompactRefs.encodeRefs(plan.ancestors()))
        .addAllUnusedCheckpoints(Lists.transform(retire.unusedCheckpoints(), ObjectRecord::toProto))
        .build();
  }

  private static Change decodeRetirement(ChangeProtos.Change.RetireCheckpoints proto) {
    return new Change.RetireCheckpoints(
        new EvacuationPlan(
            new PackId(/* checkpoint= */ false, proto.getHeadEpoch(), proto.getHeadSequence()),
            ImmutableSortedSet.copyOf(proto.getCheckpointSequencesList()),
            ImmutableSet.copyOf(CompactRefs.decodeRefs(proto.getAncestors()))),
        Lists.transform(proto.getUnusedCheckpointsList(), ObjectRecord::fromProto));
  }

  private static ChangeProtos.Change.RestoreEntries encodeRestore(Change.RestoreEntries restore) {
    var proto =
        ChangeProtos.Change.RestoreEntries.newBuilder()
            .setTarget(restore.target().toProto())
            .addAllEntries(Lists.transform(restore.entries(), FileEntry::toProto));
    SharedIndex index = restore.index();
    if (index != null) {
      proto
          .addAllIndex(NodeRef.encode(index.root()))
          .setSourceVersion(index.sourceVersion())
          .setIndexBacklog(index.backlog());
    }
    return proto.build();
  }

  private static Change decodeRestore(ChangeProtos.Change.RestoreEntries proto) {
    NodeRef root = NodeRef.decode(proto.getIndexList());
    return new Change.RestoreEntries(
        TableTarget.fromProto(proto.getTarget()),
        Lists.transform(proto.getEntriesList(), FileEntry::fromProto),
        root == null
            ? null
            : new SharedIndex(root, proto.getSourceVersion(), proto.getIndexBacklog()));
  }
}
