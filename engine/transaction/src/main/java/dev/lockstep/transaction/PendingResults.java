package dev.lockstep.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.transaction.workspace.Workspace;
import java.security.MessageDigest;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Evaluates each operation of a client's attempt once. A second evaluation could differ, through
 * the clock, random values or the order of rows. So the first query that sees an operation stores
 * its result under the attempt's prefix, and later queries and the commit reuse it.
 *
 * <p>Each {@link PendingResult} is one pack. It is signed, because the client can write under that
 * prefix too. Not thread-safe.
 */
final class PendingResults {
  private static final String NAME_PREFIX = "pending-";

  private final ObjectStore store;
  private final HashFunction signer;
  private final Workspace workspace;
  private final StagingPrefix prefix;
  private final boolean isPreview;
  private final Supplier<Set<String>> storedKeys;

  /** Covers the base version and all operations so far, on which the next result depends. */
  private HashCode historyHash;

  private boolean hasEvaluated;

  /** With {@code isPreview}, the workspace must upload each file that it stages. */
  PendingResults(
      Dependencies dependencies, Workspace workspace, String attemptId, boolean isPreview) {
    StagingPrefix attemptPrefix = new StagingPrefix(attemptId);
    this.store = dependencies.store();
    this.signer = dependencies.config().resultSigner();
    this.workspace = workspace;
    this.prefix = attemptPrefix;
    this.isPreview = isPreview;
    this.storedKeys =
        Suppliers.memoize(
            () ->
                dependencies
                    .store()
                    .streamObjects(attemptPrefix.getPrefix() + NAME_PREFIX)
                    .map(ObjectSummary::key)
                    .collect(Collectors.toSet()));
    this.historyHash = HashCode.fromLong(workspace.getBaseVersion());
  }

  /** Starts the next operation. Call it for each one, in order. */
  void startOperation(Operation operation) {
    historyHash =
        Hashing.sha256()
            .newHasher()
            .putBytes(historyHash.asBytes())
            .putLong(
                workspace
                    .runLoad(() -> RequestFingerprints.computeForWrites(List.of(operation)))
                    .value())
            .hash();
  }

  /** Applies the stored result of the current operation, or else runs {@code evaluation}. */
  OptionalLong evaluateOnce(Supplier<OptionalLong> evaluation) {
    String key = prefix.getPrefix() + NAME_PREFIX + historyHash + StagingPrefix.PACK_SUFFIX;
    // After an evaluation, a stored result would depend on another one of the same operation.
    if (!hasEvaluated && storedKeys.get().contains(key)) {
      applyResult(readResult(key));
      return OptionalLong.empty();
    }
    hasEvaluated = true;
    int changeCount = workspace.getChangeCount();
    OptionalLong rowCount = evaluation.get();
    if (isPreview) {
      storeResult(key, changeCount);
    }
    return rowCount;
  }

  private void storeResult(String key, int firstChangeIndex) {
    ChangeSet all = workspace.toChangeSet(/* message= */ "");
    List<Change> changes = all.changes().subList(firstChangeIndex, all.changes().size());
    ByteString result =
        new PendingResult(
                changes,
                all.readSet(),
                workspace.getReads().listCloneSourceIds(),
                workspace.getNow())
            .toBytes();
    ByteString signature = ByteString.copyFrom(computeSignature(key, result));
    try {
      store.putIfAbsent(key, new DataPack(key).finish(signature.concat(result)));
    } catch (ObjectAlreadyExistsException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "a concurrent query has evaluated the pending operations of attempt=%s; resend the request"
              .formatted(prefix.attemptId()),
          e);
    }
  }

  private PendingResult readResult(String key) {
    ByteString signed = DataPack.readChangeSet(key, store.getObject(key));
    int signatureLength = Math.min(signer.bits() / Byte.SIZE, signed.size());
    ByteString result = signed.substring(signatureLength);
    if (!MessageDigest.isEqual(
        signed.substring(0, signatureLength).toByteArray(), computeSignature(key, result))) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "object %s was not stored by a node with the current cluster-secret; abandon attempt=%s and open a new one"
              .formatted(key, prefix.attemptId()));
    }
    return PendingResult.fromBytes(result);
  }

  /** {@code key} binds {@code result} to its attempt and operations. */
  private byte[] computeSignature(String key, ByteString result) {
    return signer
        .newHasher()
        .putString(key, UTF_8)
        .putBytes(result.asReadOnlyByteBuffer())
        .hash()
        .asBytes();
  }

  /** The request that stored {@code result} may have had another token. */
  private void applyResult(PendingResult result) {
    workspace.getRights().checkStoredChanges(result.changes(), result.readSet());
    result.changes().forEach(workspace::addDefinitionChange);
    workspace.getReads().recordReadSet(result.readSet());
    result.cloneSourceIds().forEach(workspace.getReads()::recordCloneSource);
    workspace.setNow(result.now());
  }
}
