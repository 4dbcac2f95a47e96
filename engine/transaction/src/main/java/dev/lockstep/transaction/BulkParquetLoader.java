package dev.lockstep.transaction;

import dev.lockstep.common.Futures;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.staging.LocalParquet;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Deduplicates a large Parquet upload to a keyed table with DuckDB, instead of row by row. */
final class BulkParquetLoader {
  private static final Duration TIMEOUT = Duration.ofHours(6);

  private BulkParquetLoader() {}

  /** DuckDB reserves one column name. */
  static boolean canLoad(LocalParquet input) {
    return input.columnNames().values().stream().noneMatch("file_row_number"::equalsIgnoreCase);
  }

  /** Has the result of {@link Stager#stageRows}: later files replace rows of earlier ones. */
  static List<StagedFile> stageFile(Workspace workspace, BoundTable table, LocalParquet input) {
    TableSchema schema = table.schema();
    try (InternalSession session = workspace.openFileSession(TIMEOUT);
        ExecutorService uploader = Executors.newVirtualThreadPerTaskExecutor()) {
      session.switchToParallel();
      // DuckDB may read only its own directory.
      Path copy = Files.copy(input.path(), session.createTemporaryPath());
      List<Future<StagedFile>> uploads = new ArrayList<>();
      for (long start = 0; start < input.rowCount(); start += TableSession.MAX_FILE_ROW_COUNT) {
        String sql = "FROM " + renderRange(copy, input, schema, start);
        LocalFile output =
            session.copyToParquet(sql, schema.columns(), TableSession.ROW_GROUP_ROW_COUNT).file();
        // One upload overlaps the next conversion. More would let converted files fill the disk.
        if (!uploads.isEmpty()) {
          Futures.await(uploads.getLast());
        }
        Stager stager = workspace.getStager();
        uploads.add(
            uploader.submit(
                () -> {
                  StagedFile staged = workspace.runLoad(() -> stager.adoptFile(schema, output));
                  Files.delete(output.path());
                  return staged;
                }));
      }
      return uploads.stream().map(upload -> Futures.await(upload)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot convert " + input.path(), e);
    }
  }

  /** Returns one file's worth of rows from row {@code start} on, with one row for each key. */
  private static String renderRange(Path file, LocalParquet input, TableSchema schema, long start) {
    String columns =
        SqlText.joinColumns(
            schema.columns(),
            column -> {
              String name = input.columnNames().get(column.id());
              return SqlLiterals.cast(
                      name == null ? "NULL" : Identifiers.quote(name), column.type())
                  + " AS "
                  + column.getPhysicalName();
            });
    String rows =
        """
        (SELECT %s, file_row_number FROM read_parquet(%s, hive_partitioning = false) \
        WHERE file_row_number >= %s AND file_row_number < %s)\
        """
            .formatted(
                columns,
                SqlLiterals.quote(file.toString()),
                start,
                start + TableSession.MAX_FILE_ROW_COUNT);
    String winningRow = SqlText.renderWinningIndex(schema, "file_row_number");
    return """
    (FROM %1$s WHERE file_row_number IN (SELECT %3$s FROM %1$s GROUP BY %2$s))\
    """
        .formatted(rows, SqlText.listPhysicalNames(schema.getKeyColumns()), winningRow);
  }
}
