package dev.lockstep.server.query;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.cluster.rpc.ResponseSink;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ResultBatch;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.service.Admission;
import dev.lockstep.sql.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.MDC;

/** Executes the pages that other nodes forward, and streams their encoded results back. */
public final class ForwardedQueryHandler {
  static final RpcMethod<ForwardedQuery, ResultBatch> STREAM_PAGE =
      new RpcMethod<>(
          "StreamPage",
          Codec.forMessage(ForwardedQuery.parser()),
          Codec.forBulkMessage(ResultBatch.parser()));

  static final int MAX_BATCH_BYTES = 256 << 10;

  /** The size of batches while the memory budget has no room for {@link #MAX_BATCH_BYTES}. */
  static final int UNRESERVED_BATCH_BYTES = 16 << 10;

  private static final int BUFFER_BYTES = 1024;

  private final LocalExecutor executor;
  private final ReplicaWarmer warmer;
  private final Admission admission;

  public ForwardedQueryHandler(LocalExecutor executor, ReplicaWarmer warmer, Admission admission) {
    this.warmer = warmer;
    this.executor = executor;
    this.admission = admission;
  }

  public void register(RpcServer rpcServer) {
    rpcServer.registerStream(STREAM_PAGE, this::selectQueue, this::streamPage);
    if (executor.fragments != null) {
      executor.fragments.register(rpcServer);
    }
  }

  private RpcServer.CallQueue selectQueue(byte[] encodedQuery) {
    return (handler, refusalHandler) ->
        admission
            .getQueryQueue()
            .submitQuery(
                () -> admission.getShare(ForwardedQueries.decodePrincipal(encodedQuery)),
                handler,
                refusalHandler);
  }

  private void streamPage(ForwardedQuery query, ResponseSink<ResultBatch> sink) {
    // The cancellation is part of the call, so it cannot overtake its statement.
    Caller caller =
        new Caller(
            ForwardedQueries.decodePrincipal(query),
            ClientConnection.ALWAYS_OPEN,
            new Cancellation());
    sink.addCancelListener(caller.cancellation()::cancel);
    QueryRequest request = ForwardedQueries.decodeRequest(query);
    if (query.hasLeasedDataset() && request.source() instanceof ReadSource.Leased leased) {
      executor
          .getSnapshots()
          .getFeed()
          .addHint(leased.root(), ForwardedQueries.decodeDataset(query.getLeasedDataset()));
    }
    if (query.hasFragment()) {
      streamFragment(query, caller, request, sink);
      return;
    }
    if (query.getMayBeFatal()) {
      executor.checkRepeatable(request);
    }
    List<String> datasets = request.guessDatasets();
    if (!datasets.isEmpty()
        && !query.getAcceptsColdReplica()
        && warmer.isWarming(datasets.getFirst())) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the replica is warming up");
    }
    try (var _ = admission.admitRequest(caller.principal());
        var _ = MDC.putCloseable(Admission.REQUEST_ID_KEY, query.getRequestId());
        MemoryBudget.Lease memory = admission.getMemoryBudget().openBufferLease()) {
      BatchOutput output;
      try (PageSource page =
          executor.openPage(caller, request, datasets, query.getIsConfirmedBySender())) {
        output = new BatchOutput(page, sink, memory);
        if (request.format() == ResultFormat.ROWS) {
          writeRows(page, CodedOutputStream.newInstance(output, BUFFER_BYTES));
        } else {
          page.writeResults(output);
        }
      }
      // The client may send its next page at once, and this one must then have left its quota.
      output.sendBatch(/* isLast= */ true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void streamFragment(
      ForwardedQuery query, Caller caller, QueryRequest request, ResponseSink<ResultBatch> sink) {
    try (var _ = admission.admitRequest(caller.principal());
        var _ = MDC.putCloseable(Admission.REQUEST_ID_KEY, query.getRequestId())) {
      ByteString answer =
          RemoteFragments.encodeResult(
                  executor.computeFragment(
                      caller,
                      request,
                      RemoteFragments.decodeRequest(request, query.getFragment()),
                      query.getFragment().getCoordinatorAddress()))
              .toByteString();

      int start = 0;
      do {
        int end = Math.min(answer.size(), start + MAX_BATCH_BYTES);
        sink.sendResponse(
            ResultBatch.newBuilder()
                .setContent(answer.substring(start, end))
                .setIsLast(end == answer.size())
                .build(),
            end == answer.size());
        start = end;
      } while (start < answer.size());
    }
  }

  private static void writeRows(PageSource page, CodedOutputStream output) throws IOException {
    List<ResultColumn> columns = page.readColumns();
    ValueCodec.writeValues(output, Lists.transform(columns, ResultColumn::name));
    ValueCodec.writeValues(output, Lists.transform(columns, ResultColumn::type));
    for (var row = page.readRow(); row != null; row = page.readRow()) {
      ValueCodec.writeValues(output, row);
    }
    output.flush();
  }

  private static final class BatchOutput extends OutputStream {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final ResultBatch.Builder batch;
    private final ResponseSink<ResultBatch> sink;
    private final MemoryBudget.Lease memory;
    private int batchBytes = UNRESERVED_BATCH_BYTES;

    BatchOutput(PageSource page, ResponseSink<ResultBatch> sink, MemoryBudget.Lease memory) {
      this.memory = memory;
      this.batch =
          ResultBatch.newBuilder()
              .setSnapshotNanos(page.getSnapshotTime().toNanos())
              .setStalenessNanos(page.getStaleness().toNanos());
      this.sink = sink;
      page.findUnconfirmedInput()
          .map(ForwardedQueries::encodeDataset)
          .ifPresentOrElse(
              batch::setUnconfirmedInput,
              () -> batch.setVersion(page.getVersion()).addAllRoot(NodeRef.encode(page.getRoot())));
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      // The buffer doubles when it grows, and a batch that waits for credit is a copy of it.
      if (batchBytes < MAX_BATCH_BYTES
          && buffer.size() + length >= batchBytes
          && memory.tryRetainBytes(3 * MAX_BATCH_BYTES)) {
        batchBytes = MAX_BATCH_BYTES;
      }
      int position = offset;
      while (position < offset + length) {
        int byteCount = Math.min(offset + length - position, batchBytes - buffer.size());
        buffer.write(bytes, position, byteCount);
        position += byteCount;
        if (buffer.size() == batchBytes) {
          flush();
        }
      }
    }

    @Override
    public void flush() {
      if (buffer.size() > 0) {
        sendBatch(/* isLast= */ false);
      }
    }

    void sendBatch(boolean isLast) {
      sink.sendResponse(
          batch
              .setContent(UnsafeByteOperations.unsafeWrap(buffer.toByteArray()))
              .setIsLast(isLast)
              .build(),
          isLast);
      buffer.reset();
    }
  }
}
