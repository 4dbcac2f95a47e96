package dev.lockstep.executor.operator.group;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Workers;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import java.util.function.Function;

/**
 * Gives the aggregation of one file its scan and a bounded amount of memory. It serves one thread.
 */
final class FileAggregation implements ExecutionContext {

  private final Function<ScanRequest, Scan> scanner;
  private final ScanContext context;

  private final long maxHeapBytes;
  private long reservedBytes;

  FileAggregation(Function<ScanRequest, Scan> scanner, ScanContext context, long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    this.scanner = scanner;
    this.context = context;
  }

  @Override
  public Scan openScan(ScanRequest request) {
    return scanner.apply(request);
  }

  @Override
  public int getRowsPerWorker() {
    return Integer.MAX_VALUE;
  }

  @Override
  public Workers getWorkers() {
    return Workers.NONE;
  }

  @Override
  public long getMemoryLimitBytes() {
    return maxHeapBytes;
  }

  @Override
  public void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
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
