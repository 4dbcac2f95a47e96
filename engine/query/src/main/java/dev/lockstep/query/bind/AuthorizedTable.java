package dev.lockstep.query.bind;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of a table that a statement may read. Only {@link RelationResolver} creates one. */
public final class AuthorizedTable implements AuthorizedRelation {
  private final Table table;

  private final Filter rowFilter;

  AuthorizedTable(Table table, Filter rowFilter) {
    this.table = table;
    this.rowFilter = rowFilter;
  }

  public Table table() {
    return table;
  }

  /** Opens {@code request}, which must be for this table. Every executor reads through it. */
  public Scan openScan(ScanRequest request, Function<ScanRequest, Scan> scanner) {
    checkArgument(isTableOf(request), "the request is not for table=%s", table.getName());
    return isRestricted()
        ? RestrictedScan.open(restrictRequest(request), rowFilter, scanner)
        : scanner.apply(request);
  }

  /** Applies the same row filter to {@code other}, which must have its columns. */
  AuthorizedTable replaceTable(Table other) {
    return new AuthorizedTable(other, rowFilter);
  }

  /** Returns whether a policy may hide rows. */
  public boolean isRestricted() {
    return !rowFilter.isAll();
  }

  /** Returns the columns on which it depends whether a row is hidden. */
  public Set<Integer> getPolicyColumnIds() {
    return rowFilter.getColumnIds();
  }

  /** Returns a text that is equal on all nodes that show the same rows. */
  public String describeRowFilter() {
    return rowFilter.toString();
  }

  public ScanRequest restrictRequest(ScanRequest request) {
    return new ScanRequest(
        request.table(),
        request.columns(),
        Filter.and(List.of(rowFilter, request.filter())),
        request.orderHint(),
        request.entries());
  }

  public boolean isTableOf(ScanRequest request) {
    return request.table().getId() == table.getId();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AuthorizedTable that
        && table.equals(that.table)
        && rowFilter.equals(that.rowFilter);
  }

  @Override
  public int hashCode() {
    return table.hashCode();
  }
}
