package dev.lockstep.commit.request;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequestOrBuilder;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Submits a change set, and runs the exact conflict check each time the sequencer asks for it. Each
 * round covers only the versions since the previous one. Writers and recovery share this loop.
 */
public final class ValidationLoop {
  private static final int MAX_VALIDATION_COUNT = 12;

  /** After it, only the first {@link #MIN_VALIDATION_COUNT} exact checks may start. */
  private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(15);

  /** The check of an old base can take long, and the next covers the commits made meanwhile. */
  private static final int MIN_VALIDATION_COUNT = 3;

  /** One column of this many rows is scanned in about 0.1 s. */
  private static final long MAX_EAGER_ROW_COUNT = 16_000_000;

  /** A request has at most 64 MiB, and a sequencer holds many copies of its change set. */
  public static final long MAX_CHANGE_SET_BYTES =
      Math.min(60 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final Function<SequencerRequest.Builder, SequencerResponse> sequencer;
  private final WriterDigester digester;
  private final NodeReader nodeReader;
  private final Scheduler scheduler;

  public ValidationLoop(
      Function<SequencerRequest.Builder, SequencerResponse> sequencer,
      WriterDigester digester,
      NodeReader nodeReader,
      Scheduler scheduler) {
    this.sequencer = sequencer;
    this.digester = digester;
    this.nodeReader = nodeReader;
    this.scheduler = scheduler;
  }

  /** Returns the sequencer's final response. If this throws, the attempt may still be open. */
  public SequencerResponse submitChanges(
      AttemptReference attempt,
      ChangeSet changeSet,
      DataPackState dataPack,
      ConflictChecker checker,
      ConflictRecording recording) {
    SubmitRequest.Builder submit =
        SubmitRequest.newBuilder()
            .setAttempt(attempt)
            .setChangeSet(
                switch (dataPack) {
                  case DataPackState.Attached attached -> attached.changeSet();
                  case DataPackState.Uploading uploading -> uploading.changeSet();
                  case DataPackState.Stored _ -> changeSet.toBytes();
                })
            .setValidatedVersion(changeSet.readSet().baseVersion())
            .setRecordsRowConflict(recording != ConflictRecording.NONE)
            .setRecordsSchemaConflict(recording == ConflictRecording.ALL);
    Optional<String> sizeError = findSizeError(submit.getChangeSet());
    if (sizeError.isPresent()) {
      return discardAttempt(attempt, ErrorCode.LIMIT_EXCEEDED, sizeError.get());
    }
    new ScreenHints(checker.hashWrittenValues(changeSet), Map.of()).addToRequest(submit);
    digester.addDigests(submit, changeSet);
    if (dataPack instanceof DataPackState.Attached(ByteString files, _)) {
      submit.setDataPack(files);
    } else if (dataPack instanceof DataPackState.Uploading(CompletableFuture<?> upload, _)) {
      if (!changeSet.readSet().reads().isEmpty()) {
        SequencerResponse response =
            sendUntilDecided(submit.setIsUploading(true), changeSet, checker);
        if (!response.hasScreened()) {
          return response;
        }
        submit.setIsUploading(false).setScreenedVersion(response.getScreened());
      }
      CommitTimer.enterStage(CommitTimer.Stage.UPLOAD);
      try {
        scheduler.getResult(upload);
      } catch (LockstepException e) {
        return discardAttempt(attempt, e.getCode(), e.getMessage());
      }
    }
    return sendUntilDecided(submit, changeSet, checker);
  }

  /** Makes the conflict {@code message} the outcome of the attempt's key. */
  public SequencerResponse submitConflict(AttemptReference attempt, String message) {
    return sequencer.apply(
        SequencerRequest.newBuilder()
            .setSubmit(
                SubmitRequest.newBuilder()
                    .setAttempt(attempt)
                    .setChangeSet(ChangeSet.of().toBytes())
                    .setConflictMessage(message)
                    .setRecordsRowConflict(true)));
  }

  private SequencerResponse sendUntilDecided(
      SubmitRequest.Builder submit, ChangeSet changeSet, ConflictChecker checker) {
    AttemptReference attempt = submit.getAttempt();
    Deadline deadline = Deadline.createAfter(scheduler, VALIDATION_TIMEOUT);
    int validationCount = 0;
    for (int roundCount = 0; ; roundCount++) {
      CommitTimer.enterStage(CommitTimer.Stage.PUBLISH);
      SequencerResponse response = sequencer.apply(SequencerRequest.newBuilder().setSubmit(submit));
      digester.recordLayouts(response);
      if (!response.hasNeedsValidation()) {
        return response;
      }
      if (validationCount == MAX_VALIDATION_COUNT
          || (validationCount >= MIN_VALIDATION_COUNT && deadline.hasPassed())) {
        return discardAttempt(
            attempt,
            ErrorCode.OVERLOADED,
            "the tables kept changing during %d conflict checks; retry later"
                .formatted(validationCount));
      }
      CommitTimer.enterStage(CommitTimer.Stage.VALIDATE);
      ChangeSet undecided = keepRowReads(changeSet, response.getUndecidedTableIdsList());
      try {
        // An exact check is often cheaper than the scan of a large table, unless it is repeated.
        if (roundCount <= 1
            && addReadKeys(
                submit,
                changeSet,
                undecided,
                checker,
                roundCount == 0 ? MAX_EAGER_ROW_COUNT : Long.MAX_VALUE)) {
          continue;
        }
        RootPointer pointer = RootPointer.fromBytes(response.getNeedsValidation());
        checker
            .findConflict(undecided, getCheckedVersion(submit), Snapshot.open(nodeReader, pointer))
            .ifPresent(submit::setConflictMessage);
        submit.setValidatedVersion(pointer.version());
        validationCount++;
      } catch (LockstepException e) {
        return discardAttempt(attempt, e.getCode(), e.getMessage());
      }
    }
  }

  /**
   * Adds the keys of all predicate reads, because later commits may write any of their tables.
   * Returns whether that may decide a read of {@code undecided}.
   */
  private static boolean addReadKeys(
      SubmitRequest.Builder submit,
      ChangeSet changeSet,
      ChangeSet undecided,
      ConflictChecker checker,
      long maxRowCount) {
    Set<Long> hashedIds =
        submit.getReadKeysList().stream().map(SubmitRequest.ReadKeys::getTableId).collect(toSet());
    Predicate<TableRead> lacksKeys =
        read ->
            !read.predicates().isEmpty()
                && read.pendingBase() == null
                && !hashedIds.contains(read.target().tableId());
    List<TableRead> undecidedReads =
        undecided.readSet().reads().stream().filter(lacksKeys).toList();
    if (undecidedReads.isEmpty()) {
      return false;
    }
    Map<Long, KeyHashes> readKeys =
        checker.hashReadKeys(
            changeSet.readSet().reads().stream().filter(lacksKeys).toList(),
            submit.getValidatedVersion(),
            maxRowCount);
    new ScreenHints(Map.of(), readKeys).addToRequest(submit);
    return undecidedReads.stream().anyMatch(read -> readKeys.containsKey(read.target().tableId()));
  }

  /** Keeps the row reads of {@code tableIds}. Other tables remain read for their definitions. */
  private static ChangeSet keepRowReads(ChangeSet changeSet, List<Long> tableIds) {
    ReadSet readSet = changeSet.readSet();
    List<TableRead> reads =
        readSet.reads().stream()
            .map(
                read ->
                    tableIds.isEmpty() || tableIds.contains(read.target().tableId())
                        ? read
                        : new TableRead(read.target(), List.of(), false))
            .toList();
    return new ChangeSet(
        changeSet.changes(),
        new ReadSet(readSet.baseVersion(), reads, readSet.definitions()),
        changeSet.message());
  }

  /** Returns the refusal of an encoded {@code changeSet} that is too large for this node. */
  public static Optional<String> findSizeError(ByteString changeSet) {
    return changeSet.size() <= MAX_CHANGE_SET_BYTES
        ? Optional.empty()
        : Optional.of(
            "the commit has %d bytes of metadata, above the limit of %d; commit fewer files or values at once"
                .formatted(changeSet.size(), MAX_CHANGE_SET_BYTES));
  }

  /** Returns the version up to which {@code submit} is known to have no row conflict. */
  public static long getCheckedVersion(SubmitRequestOrBuilder submit) {
    return Math.max(submit.getValidatedVersion(), submit.getScreenedVersion());
  }

  /** An error means that nothing was applied, so recovery must not find the attempt afterwards. */
  private SequencerResponse discardAttempt(
      AttemptReference attempt, ErrorCode code, String message) {
    SequencerResponse response = sequencer.apply(SequencerRequest.newBuilder().setDiscard(attempt));
    return response.hasAbsent() ? Responses.createError(code, message) : response;
  }
}
