package dev.lockstep.server.query;

import dev.lockstep.query.QueryStats;
import dev.lockstep.server.proto.ForwardedPage;
import dev.lockstep.server.proto.ForwardedResult;
import dev.lockstep.server.proto.StatsMessage;
import dev.lockstep.server.proto.ValueList;
import dev.lockstep.sql.ResultColumn;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the results of a page on the node that ran it, and replays them on the sender. */
final class ForwardedPages {
  /** Larger results are not worth a second copy: the sender executes the page itself. */
  static final int MAX_PAGE_BYTES = 4 << 20;

  private ForwardedPages() {}

  /** Collects a page into a message. */
  static final class Encoder implements PageWriter {
    private final ForwardedPage.Builder page = ForwardedPage.newBuilder();
    private long sizeBytes;

    @Override
    public void startPage(long version) {
      page.setVersion(version);
    }

    @Override
    public void writeResult(RowCursor cursor) {
      ForwardedResult.Builder result = page.addResultsBuilder();
      for (ResultColumn column : cursor.getColumns()) {
        result.addColumnNames(column.name()).addColumnTypes(column.type());
      }
      for (var row = cursor.readRow(); row != null; row = cursor.readRow()) {
        ValueList values = ValueProtos.encodeValues(row);
        sizeBytes += values.getSerializedSize();
        if (sizeBytes > MAX_PAGE_BYTES) {
          throw new PageTooLargeException();
        }
        result.addRows(values);
      }
      result.setStats(encodeStats(cursor.getStats()));
    }

    ForwardedPage finishPage(Duration snapshotTime) {
      return page.setSnapshotNanos(snapshotTime.toNanos()).build();
    }
  }

  /** Stops the execution of a page above {@link #MAX_PAGE_BYTES}. */
  static final class PageTooLargeException extends RuntimeException {}

  static void replayPage(ForwardedPage page, PageWriter writer) {
    writer.startPage(page.getVersion());
    for (ForwardedResult result : page.getResultsList()) {
      writer.writeResult(new Cursor(result, result.getRowsList().iterator()));
    }
  }

  private record Cursor(ForwardedResult result, Iterator<ValueList> rows) implements RowCursor {
    @Override
    public List<ResultColumn> getColumns() {
      return IntStream.range(0, result.getColumnNamesCount())
          .mapToObj(
              index -> new ResultColumn(result.getColumnNames(index), result.getColumnTypes(index)))
          .toList();
    }

    @Override
    public @Nullable List<@Nullable Object> readRow() {
      return rows.hasNext() ? ValueProtos.decodeValues(rows.next()) : null;
    }

    @Override
    public QueryStats getStats() {
      return decodeStats(result.getStats());
    }
  }

  private static StatsMessage encodeStats(QueryStats stats) {
    return StatsMessage.newBuilder()
        .setFileCount(stats.fileCount())
        .setPrunedFileCount(stats.prunedFileCount())
        .setCacheHitCount(stats.cacheHitCount())
        .setCacheMissCount(stats.cacheMissCount())
        .setFetchedBytes(stats.fetchedBytes())
        .setParseNanos(stats.timings().parse().toNanos())
        .setPlanNanos(stats.timings().plan().toNanos())
        .setFetchNanos(stats.timings().fetch().toNanos())
        .setQueueNanos(stats.timings().queue().toNanos())
        .setExecuteNanos(stats.timings().execute().toNanos())
        .setExecuteCpuNanos(stats.timings().executeCpu().toNanos())
        .build();
  }

  private static QueryStats decodeStats(StatsMessage message) {
    return new QueryStats(
        message.getFileCount(),
        message.getPrunedFileCount(),
        message.getCacheHitCount(),
        message.getCacheMissCount(),
        message.getFetchedBytes(),
        new QueryStats.Timings(
            Duration.ofNanos(message.getParseNanos()),
            Duration.ofNanos(message.getPlanNanos()),
            Duration.ofNanos(message.getFetchNanos()),
            Duration.ofNanos(message.getQueueNanos()),
            Duration.ofNanos(message.getExecuteNanos()),
            Duration.ofNanos(message.getExecuteCpuNanos())));
  }
}
