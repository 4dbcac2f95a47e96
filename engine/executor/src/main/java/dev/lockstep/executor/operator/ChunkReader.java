package dev.lockstep.executor.operator;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Returns computed rows in batches. Its forks share one cursor. */
public final class ChunkReader implements Operator {
  /** Guarded by itself. */
  private static final class Cursor {
    final Queue<Batch> chunks;
    final int rowCount;
    int rowInChunk;
    int returnedRowCount;

    Cursor(List<Batch> allChunks) {
      chunks = new ArrayDeque<>(allChunks);
      chunks.removeIf(chunk -> chunk.rowCount() == 0);
      rowCount = RowChunks.countRows(allChunks);
    }
  }

  private final Cursor cursor;
  private final ExecutionContext context;
  private int position;

  public ChunkReader(List<Batch> chunks, ExecutionContext context) {
    this(new Cursor(chunks), context);
  }

  private ChunkReader(Cursor cursor, ExecutionContext context) {
    this.cursor = cursor;
    this.context = context;
  }

  @Override
  public @Nullable Batch readBatch() {
    context.checkActive();
    Batch chunk;
    int start;
    int count;
    synchronized (cursor) {
      chunk = cursor.chunks.peek();
      if (chunk == null) {
        return null;
      }
      start = cursor.rowInChunk;
      count = Math.min(Batch.TARGET_ROW_COUNT, chunk.rowCount() - start);
      position = cursor.returnedRowCount;
      cursor.returnedRowCount += count;
      cursor.rowInChunk = (start + count) % chunk.rowCount();
      if (cursor.rowInChunk == 0) {
        cursor.chunks.remove();
      } else if (start == 0) {
        chunk.vectors().forEach(Vector::decodeValues);
      }
    }
    return count == chunk.rowCount() ? chunk : Batches.copyRange(chunk, start, count);
  }

  /** Returns the exact number of unread rows. */
  @Override
  public long estimateRowCount() {
    synchronized (cursor) {
      return (long) cursor.rowCount - cursor.returnedRowCount;
    }
  }

  @Override
  public Operator fork(boolean tracksPositions) {
    return new ChunkReader(cursor, context);
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public boolean startStreaming() {
    return true;
  }
}
