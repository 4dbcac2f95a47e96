package dev.lockstep.storeserver.traffic;

import com.google.common.util.concurrent.AtomicLongMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the client requests and object bytes of this process since it started. */
public final class RequestCounters {
  private final AtomicLongMap<RequestType> requestCounts = AtomicLongMap.create();
  private final LongAdder bytesWritten = new LongAdder();
  private final LongAdder bytesRead = new LongAdder();

  public void countRequest(RequestType type) {
    requestCounts.incrementAndGet(type);
  }

  public void addBytesWritten(long byteCount) {
    bytesWritten.add(byteCount);
  }

  public void addBytesRead(long byteCount) {
    bytesRead.add(byteCount);
  }

  public long getRequestCount(RequestType type) {
    return requestCounts.get(type);
  }

  public long getBytesWritten() {
    return bytesWritten.sum();
  }

  public long getBytesRead() {
    return bytesRead.sum();
  }
}
