package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedInputStream;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.ResponseSink;
import dev.lockstep.cluster.rpc.ResponseStream;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.server.proto.ResultBatch;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A page that another node executes. Not thread-safe. */
final class RemotePage implements PageSource {
  /** How often a node that sends nothing is pinged. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** A result that has begun cannot move to another node, so it outlasts a long pause. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** The replica fills the window, and can exceed it by one batch. */
  private static final int MAX_QUEUED_BYTES =
      ResponseSink.WINDOW_BYTES + ForwardedQueryHandler.MAX_BATCH_BYTES;

  private final Member target;
  private final ResponseStream<ResultBatch> stream;
  private final Semaphore events;
  private final Cancellation cancellation;
  private final QueryRouter router;
  private final MemoryBudget.Lease memory;
  private final Runnable canceller;
  private final long startNanos = MonotonicClock.SYSTEM.getNanos();
  private ResultBatch batch = ResultBatch.getDefaultInstance();
  private @Nullable CodedInputStream rows;
  private @Nullable Snapshot confirmedSnapshot;

  /**
   * {@code events} is the semaphore that {@code stream} releases. The page closes {@code memory}.
   */
  RemotePage(
      Member target,
      ResponseStream<ResultBatch> stream,
      Semaphore events,
      Cancellation cancellation,
      QueryRouter router,
      MemoryBudget.Lease memory) {
    this.memory = memory;
    this.target = target;
    this.stream = stream;
    this.events = events;
    this.cancellation = cancellation;
    this.router = router;
    this.canceller = stream::close;
    router.recordRequestStart(target);
    cancellation.addListener(canceller);
  }

  Member getTarget() {
    return target;
  }

  Duration getElapsedTime() {
    return MonotonicClock.SYSTEM.getElapsedSince(startNanos);
  }

  ResponseStream<ResultBatch> getStream() {
    return stream;
  }

  /** Advances to the next batch, and returns whether it had arrived. */
  boolean pollBatch() {
    try {
      ResultBatch next = stream.pollResponse();
      batch = requireNonNullElse(next, batch);
      return next != null;
    } catch (LockstepException e) {
      cancellation.checkActive();
      throw e;
    }
  }

  /** The batches stay on this node while its client pauses. Call it before any output. */
  private void reserveBatches() {
    if (!batch.getIsLast()) {
      memory.reserveWindow(ForwardedQueryHandler.MAX_BATCH_BYTES + MAX_QUEUED_BYTES);
      stream.addEndListener(
          queuedBytes -> memory.releaseBytes(Math.max(0, MAX_QUEUED_BYTES - queuedBytes)));
    } else if (batch.getContent().size() > ForwardedQueryHandler.UNRESERVED_BATCH_BYTES) {
      memory.reserveBytes(batch.getContent().size());
    }
  }

  /** Waits for the next batch, and returns whether there is one. */
  private boolean readBatch() {
    if (batch.getIsLast()) {
      return false;
    }
    while (!pollBatch()) {
      if (!Uninterruptibles.tryAcquireUninterruptibly(events, POLL_INTERVAL)) {
        stream.checkResponsive(SILENCE_TIMEOUT);
      }
    }
    return true;
  }

  @Override
  public long getVersion() {
    return confirmedSnapshot == null ? batch.getVersion() : confirmedSnapshot.getVersion();
  }

  @Override
  public NodeRef getRoot() {
    return confirmedSnapshot == null
        ? requireNonNull(NodeRef.decode(batch.getRootList()))
        : confirmedSnapshot.getRootRef();
  }

  @Override
  public Optional<Dataset> findUnconfirmedInput() {
    return batch.hasUnconfirmedInput()
        ? Optional.of(ForwardedQueries.decodeDataset(batch.getUnconfirmedInput()))
        : Optional.empty();
  }

  /** Sets the version of the page to one that has its {@link #findUnconfirmedInput}. */
  void setConfirmedSnapshot(Snapshot snapshot) {
    confirmedSnapshot = snapshot;
  }

  @Override
  public Duration getSnapshotTime() {
    return Duration.ofNanos(batch.getSnapshotNanos());
  }

  @Override
  public Duration getStaleness() {
    return Duration.ofNanos(batch.getStalenessNanos());
  }

  @Override
  public void writeResults(OutputStream output) throws IOException {
    reserveBatches();
    do {
      batch.getContent().writeTo(output);
      if (!batch.getIsLast()) {
        output.flush();
      }
    } while (readBatch());
  }

  @Override
  public List<ResultColumn> readColumns() throws IOException {
    reserveBatches();
    rows =
        batch.getIsLast()
            ? batch.getContent().newCodedInput()
            : CodedInputStream.newInstance(new BatchInput());
    List<@Nullable Object> names = ValueCodec.readValues(rows);
    List<@Nullable Object> types = ValueCodec.readValues(rows);
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                new ResultColumn(
                    String.valueOf(names.get(index)), String.valueOf(types.get(index))))
        .toList();
  }

  @Override
  public @Nullable List<@Nullable Object> readRow() throws IOException {
    CodedInputStream input = requireNonNull(rows);
    // The size limit of 2 GiB then applies to a row, not to the result.
    input.resetSizeCounter();
    return input.isAtEnd() ? null : ValueCodec.readValues(input);
  }

  @Override
  public void close() {
    cancellation.removeListener(canceller);
    memory.close();
    router.recordRequestEnd(target);
    if (!batch.getIsLast()) {
      stream.close();
    }
  }

  /** The contents of the current batch and all later ones. */
  private final class BatchInput extends InputStream {
    private ByteBuffer content = batch.getContent().asReadOnlyByteBuffer();

    @Override
    public int read() {
      return fillBuffer() ? Byte.toUnsignedInt(content.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      if (!fillBuffer()) {
        return -1;
      }
      int byteCount = Math.min(length, content.remaining());
      content.get(bytes, offset, byteCount);
      return byteCount;
    }

    private boolean fillBuffer() {
      while (!content.hasRemaining() && readBatch()) {
        content = batch.getContent().asReadOnlyByteBuffer();
      }
      return content.hasRemaining();
    }
  }
}
