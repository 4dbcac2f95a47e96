package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.service.ScanService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the aggregation of one file its scan and a bounded amount of memory. It serves one thread.
 */
final class FileAggregation implements ExecutionContext {

  private final ScanService scanner;
  private final ScanContext context;
  private final DataFile file;
  private final long maxHeapBytes;
  private long reservedBytes;

  FileAggregation(ScanService scanner, ScanContext context, DataFile file, long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    this.scanner = scanner;
    this.context = context;
    this.file = file;
  }

  @Override
  public Scan openScan(ScanRequest request) {
    return scanner.openFileScan(context, request, file);
  }

  @Override
  public int getRowsPerWorker() {
    return Integer.MAX_VALUE;
  }

  @Override
  public Optional<CompletableFuture<Void>> startWorker(Runnable task) {
    return Optional.empty();
  }

  @Override
  public void checkActive() {
    context.checkActive();
  }

  @Override
  public void reserveBytes(long byteCount) {
    reservedBytes += byteCount;
    checkSupported(reservedBytes <= maxHeapBytes, "memory limit");
  }
}
