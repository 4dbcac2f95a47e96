package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A page of statements, with the function that computes its expected results from the model. */
public record Query(List<Statement> statements, Function<DatasetModel, List<ResultTable>> oracle) {
  public Query {
    statements = List.copyOf(statements);
  }

  static Query of(Statement statement, Function<DatasetModel, Stream<List<Object>>> rowOracle) {
    return new Query(
        List.of(statement), model -> List.of(new ResultTable(rowOracle.apply(model).toList())));
  }

  /** Returns a page that totals all rows of each of {@code tables} by tenant. */
  public static Query createAudit(Dataset dataset, List<TableSpec> tables) {
    return createAudit(tables, IntStream.range(0, dataset.tenantCount()).boxed().toList());
  }

  /** Returns the same page for a token that reads only {@code tenants}. */
  static Query createAudit(List<TableSpec> tables, List<Integer> tenants) {
    return new Query(
        tables.stream().map(Query::createAuditStatement).toList(),
        model -> tables.stream().map(table -> computeAudit(model, tenants, table)).toList());
  }

  /** Returns the number of rows in the tenants and time ranges that the statements select. */
  public long countScannedRows(DatasetModel model) {
    return statements.stream()
        .flatMap(statement -> statement.scans().stream())
        .mapToLong(scan -> model.countRows(scan.table(), scan.scope()))
        .sum();
  }

  Query withTenantToken(int tenant) {
    return new Query(
        statements.stream()
            .map(
                statement ->
                    new Statement(
                        statement.sql(), statement.parameters(), statement.scans(), tenant))
            .toList(),
        oracle);
  }

  public String describe() {
    return statements.stream()
        .map(statement -> statement.sql() + " " + statement.parameters())
        .collect(Collectors.joining("; "));
  }

  private static Statement createAuditStatement(TableSpec table) {
    TableShape shape = table.shape();
    String count =
        table.getKind() == TableKind.ROLLUP
            ? "sum(" + shape.getColumn(Row.Field.COUNT).name() + ")"
            : "count(*)";
    String sql =
        "SELECT %s, %s, sum(%s) FROM %s GROUP BY 1 ORDER BY 1"
            .formatted(
                shape.getColumn(Row.Field.TENANT).name(),
                count,
                shape.getColumn(Row.Field.AMOUNT).name(),
                table.getQualifiedName());
    return new Statement(sql, List.of(), List.of(new Statement.Scan(table, null)));
  }

  private static ResultTable computeAudit(
      DatasetModel model, List<Integer> tenants, TableSpec table) {
    Column tenantColumn = table.shape().getColumn(Row.Field.TENANT);
    Column amountColumn = table.shape().getColumn(Row.Field.AMOUNT);
    List<List<Object>> rows = new ArrayList<>();
    for (int tenant : tenants) {
      Totals totals = Cell.sumAll(model.listCells(table, Scope.ofTenant(tenant)));
      if (totals.count() > 0) {
        rows.add(
            List.of(
                tenantColumn.encoder().apply(tenant),
                totals.count(),
                amountColumn.encoder().apply(totals.amount())));
      }
    }
    return new ResultTable(rows);
  }
}
