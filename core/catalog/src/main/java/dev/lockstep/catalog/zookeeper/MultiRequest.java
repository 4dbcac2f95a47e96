package dev.lockstep.catalog.zookeeper;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Operation.Check;
import dev.lockstep.catalog.Operation.Create;
import dev.lockstep.catalog.Operation.CreateEphemeral;
import dev.lockstep.catalog.Operation.Delete;
import dev.lockstep.catalog.Operation.Update;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.catalog.TransactionResult.Reason;
import dev.lockstep.catalog.TransactionResult.Rejected;
import dev.lockstep.catalog.TransactionResult.Unknown;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/** Translates one catalog transaction into a ZooKeeper multi, and the response back. No I/O. */
final class MultiRequest {
  private static final int ANY_VERSION = -1;
  private static final byte[] NO_DATA = {};

  /** Set in the revisions of ephemeral entries, so that an update knows the mode without a read. */
  private static final long EPHEMERAL_BIT = 1;

  /** One ZooKeeper operation, and what its failure means for the catalog operation it is from. */
  private record Step(Op op, int operationIndex, @Nullable Reason failureReason) {}

  private final ZnodeLayout layout;
  private final List<ACL> acl;
  private final RandomGenerator random;
  private final List<Step> steps = new ArrayList<>();
  private final Set<String> parentZnodes = new HashSet<>();
  private final Map<String, Revision> newRevisions = new HashMap<>();
  private int operationIndex;

  MultiRequest(
      List<Operation> operations, ZnodeLayout layout, List<ACL> acl, RandomGenerator random) {
    this.layout = layout;
    this.acl = acl;
    this.random = random;
    for (Operation operation : operations) {
      addOperation(operation, layout.getEntryZnode(operation.path()));
      operationIndex++;
    }
  }

  List<Op> getOps() {
    return steps.stream().map(Step::op).toList();
  }

  /** Returns the znodes that must exist before the multi is sent. */
  Set<String> getParentZnodes() {
    return parentZnodes;
  }

  TransactionResult decodeResponse(List<OpResult> results) {
    if (!isOwnResponse(results)) {
      return new Unknown("ZooKeeper returned the results of another request");
    }
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof OpResult.ErrorResult error
          && error.getErr() != Code.OK.intValue()) {
        return decodeFailure(steps.get(index), Code.get(error.getErr()));
      }
    }
    return new Applied(newRevisions);
  }

  /** Returns the leader's wall time of the transaction, if that updated a persistent entry. */
  static Optional<Instant> findUpdateTime(List<OpResult> results) {
    for (OpResult result : results) {
      if (result instanceof OpResult.SetDataResult update) {
        return Optional.of(Instant.ofEpochMilli(update.getStat().getMtime()));
      }
    }
    return Optional.empty();
  }

  /** The paths of the revision markers are random, so no other request creates them. */
  private boolean isOwnResponse(List<OpResult> results) {
    return results.size() == steps.size()
        && IntStream.range(0, steps.size())
            .allMatch(
                index ->
                    !(results.get(index) instanceof OpResult.CreateResult created)
                        || created.getPath().equals(steps.get(index).op().getPath()));
  }

  private static TransactionResult decodeFailure(Step step, Code code) {
    Reason reason = step.failureReason();
    Code expectedCode = reason == Reason.ALREADY_EXISTS ? Code.NODEEXISTS : Code.NONODE;
    return reason != null && code == expectedCode
        ? new Rejected(step.operationIndex(), reason)
        : new Unknown(
            "ZooKeeper returned code=%s for znode=%s".formatted(code, step.op().getPath()));
  }

  private void addOperation(Operation operation, String znode) {
    switch (operation) {
      case Create(String path, ByteString value) ->
          addCreate(path, znode, value, CreateMode.PERSISTENT);
      case CreateEphemeral(String path, ByteString value) ->
          addCreate(path, znode, value, CreateMode.EPHEMERAL);
      case Update(String path, Revision revision, ByteString value)
          when (revision.value() & EPHEMERAL_BIT) != 0 -> {
        // The entry and its marker must end with the same session, so both move to this one.
        addDelete(path, znode, revision);
        addCreate(path, znode, value, CreateMode.EPHEMERAL);
      }
      case Update(String path, Revision revision, ByteString value) -> {
        Revision newRevision = generateRevision(CreateMode.PERSISTENT);
        byte[] data = ZnodeLayout.encodeEntry(newRevision, value);
        addStep(Op.setData(znode, data, ANY_VERSION), Reason.NOT_FOUND);
        addMarkerDelete(path, revision);
        addMarkerCreate(path, newRevision, CreateMode.PERSISTENT);
      }
      case Delete(String path, Revision revision) -> addDelete(path, znode, revision);
      case Check(String path, Revision revision) -> {
        addStep(Op.check(znode, ANY_VERSION), Reason.NOT_FOUND);
        addStep(
            Op.check(layout.getMarkerZnode(path, revision), ANY_VERSION), Reason.REVISION_MISMATCH);
      }
    }
  }

  private void addCreate(String path, String znode, ByteString value, CreateMode mode) {
    Revision revision = generateRevision(mode);
    parentZnodes.add(ZnodeLayout.getParentZnode(znode));
    byte[] data = ZnodeLayout.encodeEntry(revision, value);
    addStep(Op.create(znode, data, acl, mode), Reason.ALREADY_EXISTS);
    addMarkerCreate(path, revision, mode);
  }

  private void addDelete(String path, String znode, Revision revision) {
    addStep(Op.delete(znode, ANY_VERSION), Reason.NOT_FOUND);
    addMarkerDelete(path, revision);
    newRevisions.remove(path);
  }

  private void addMarkerCreate(String path, Revision revision, CreateMode mode) {
    addStep(Op.create(layout.getMarkerZnode(path, revision), NO_DATA, acl, mode), null);
    newRevisions.put(path, revision);
  }

  private void addMarkerDelete(String path, Revision revision) {
    addStep(
        Op.delete(layout.getMarkerZnode(path, revision), ANY_VERSION), Reason.REVISION_MISMATCH);
  }

  private void addStep(Op op, @Nullable Reason failureReason) {
    steps.add(new Step(op, operationIndex, failureReason));
  }

  private Revision generateRevision(CreateMode mode) {
    return new Revision((random.nextLong() << 1) | (mode.isEphemeral() ? EPHEMERAL_BIT : 0));
  }
}
