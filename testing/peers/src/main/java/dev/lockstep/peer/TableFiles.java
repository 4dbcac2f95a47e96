package dev.lockstep.peer;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableShape;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;

/** Data files of a table, and the equality delete files that may apply to them. */
record TableFiles(List<DataFile> dataFiles, List<DeleteFile> deleteFiles) {
  /** Keeps the files whose column bounds overlap the scope of {@code scan}. */
  TableFiles prune(Statement.Scan scan) {
    TableShape shape = scan.table().shape();
    Schema schema = IcebergSchemas.createSchema(shape, shape.columns());
    InclusiveMetricsEvaluator evaluator =
        new InclusiveMetricsEvaluator(schema, IcebergSchemas.createFilter(shape, scan.scope()));
    List<DataFile> matches = dataFiles.stream().filter(evaluator::eval).toList();
    long oldestSequence =
        matches.stream().mapToLong(DataFile::dataSequenceNumber).min().orElse(Long.MAX_VALUE);
    return new TableFiles(
        matches,
        deleteFiles.stream()
            .filter(file -> file.dataSequenceNumber() > oldestSequence && evaluator.eval(file))
            .toList());
  }

  List<ContentFile<?>> listAllFiles() {
    return Stream.<ContentFile<?>>concat(dataFiles.stream(), deleteFiles.stream()).toList();
  }

  /** Returns a subquery for the live rows, given the local copy of each file. */
  String formatRelation(TableShape shape, Map<String, Path> pathsByLocation) {
    if (dataFiles.isEmpty()) {
      return shape.columns().stream()
          .map(column -> "NULL::%s AS %s".formatted(column.sqlType(), column.name()))
          .collect(Collectors.joining(", ", "(SELECT ", " WHERE false)"));
    }
    StringBuilder sql =
        new StringBuilder(
            "(SELECT data.* EXCLUDE (sequence) FROM "
                + formatScan(dataFiles, pathsByLocation)
                + " data");
    int joinCount = 0;
    for (var group :
        deleteFiles.stream()
            .collect(Collectors.groupingBy(DeleteFile::equalityFieldIds))
            .entrySet()) {
      String alias = "deletes_" + joinCount++;
      sql.append(
          " ANTI JOIN %s %s ON %s.sequence > data.sequence"
              .formatted(formatScan(group.getValue(), pathsByLocation), alias, alias));
      for (int fieldId : group.getKey()) {
        String column = shape.columns().get(fieldId - 1).name();
        sql.append(" AND %s.%s = data.%s".formatted(alias, column, column));
      }
    }
    return sql.append(")").toString();
  }

  /** Lists the largest file first, because DuckDB estimates the cardinality from it. */
  private static <F extends ContentFile<F>> String formatScan(
      List<F> files, Map<String, Path> pathsByLocation) {
    List<F> sorted =
        files.stream().sorted(Comparator.comparingLong(file -> -file.recordCount())).toList();
    return "(SELECT *, %s[file_index::BIGINT + 1] AS sequence FROM read_parquet(%s, hive_partitioning = false))"
        .formatted(
            sorted.stream().map(ContentFile::dataSequenceNumber).toList(),
            sorted.stream()
                .map(file -> quotePath(requireNonNull(pathsByLocation.get(file.location()))))
                .toList());
  }

  static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }
}
