package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.intent.ChangeSetSignatures;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.LockedRow;
import dev.lockstep.commit.proto.CommitProtos.OpenRequest;
import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.StagingPrefix;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at a commit, covered by a durable intent. The owner stages files under the staging
 * prefix, writes the data pack last, and calls {@link Committer#submit} at most once.
 */
public final class Attempt implements AutoCloseable {
  private final ScopedKey key;
  private final StagingPrefix stagingPrefix;
  private final @Nullable Fingerprint fingerprint;
  private final long ownerToken;
  private final boolean canAttachDataPack;
  private final ClientConnection connection;
  private final Consumer<Attempt> abandonAction;
  private final AtomicBoolean isFinished = new AtomicBoolean();
  private volatile long epoch;
  private volatile @Nullable OpenRequest deferredOpen;
  private volatile boolean isSuperseded;
  private List<LockedRow> writtenRows = List.of();

  Attempt(
      ScopedKey key,
      StagingPrefix stagingPrefix,
      @Nullable Fingerprint fingerprint,
      long ownerToken,
      long epoch,
      boolean canAttachDataPack,
      ClientConnection connection,
      Consumer<Attempt> abandonAction) {
    this.key = key;
    this.stagingPrefix = stagingPrefix;
    this.fingerprint = fingerprint;
    this.ownerToken = ownerToken;
    this.epoch = epoch;
    this.canAttachDataPack = canAttachDataPack;
    this.connection = connection;
    this.abandonAction = abandonAction;
  }

  public String getKey() {
    return key.key();
  }

  ScopedKey getScopedKey() {
    return key;
  }

  public String getId() {
    return stagingPrefix.attemptId();
  }

  public StagingPrefix getStagingPrefix() {
    return stagingPrefix;
  }

  /** Encodes {@code changeSet} for this attempt's data pack. Recovery commits no other. */
  public ByteString signChangeSet(ChangeSet changeSet) {
    return ChangeSetSignatures.appendSignature(changeSet.toBytes(), ownerToken);
  }

  /**
   * Discards the attempt unless it was submitted. Never throws: if the sequencer is unreachable,
   * recovery resolves the intent, and rolls it forward if its data pack exists.
   */
  @Override
  public void close() {
    if (markFinished()) {
      abandonAction.accept(this);
    }
  }

  /** Passes the exact values of locked rows after this commit to their next holders. */
  public void setWrittenRows(Map<ByteString, ByteString> rowsByLock) {
    writtenRows =
        rowsByLock.entrySet().stream()
            .map(row -> LockedRow.newBuilder().setLock(row.getKey()).setRow(row.getValue()).build())
            .toList();
  }

  List<LockedRow> getWrittenRows() {
    return writtenRows;
  }

  /** Returns whether this attempt was discarded, and its submit returned another one's outcome. */
  public boolean isSuperseded() {
    return isSuperseded;
  }

  void markSuperseded() {
    isSuperseded = true;
  }

  /** Returns false if the attempt was already submitted or closed. */
  boolean markFinished() {
    return isFinished.compareAndSet(false, true);
  }

  @Nullable Fingerprint getFingerprint() {
    return fingerprint;
  }

  /** Returns an epoch from which on every sequencer knows this attempt or its resolution. */
  long getEpoch() {
    return epoch;
  }

  /**
   * Returns whether no intent is known to cover the attempt; see {@link Committer#deferAttempt}.
   */
  public boolean isDeferred() {
    return deferredOpen != null;
  }

  @Nullable OpenRequest getDeferredOpen() {
    return deferredOpen;
  }

  void setDeferredOpen(OpenRequest open) {
    deferredOpen = open;
    epoch = open.getTicket().getEpoch();
  }

  void replaceTicket(OpenTicket ticket) {
    setDeferredOpen(requireNonNull(deferredOpen).toBuilder().setTicket(ticket).build());
  }

  void markOpened(long openingEpoch) {
    epoch = openingEpoch;
    deferredOpen = null;
  }

  /** Returns whether the sequencer offered to store the data pack. */
  boolean canAttachDataPack() {
    return canAttachDataPack;
  }

  /** Returns whether the client that sent the request has disconnected. */
  boolean isOrphaned() {
    return !connection.isOpen();
  }

  AttemptReference toReference() {
    return AttemptReference.newBuilder().setKey(key.encode()).setAttemptId(getId()).build();
  }
}
