package dev.lockstep.query.bind;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table that a statement may read. Only {@link RelationResolver} creates one. */
public final class AuthorizedTable implements AuthorizedRelation {
  private final Table table;

  AuthorizedTable(Table table) {
    this.table = table;
  }

  public Table table() {
    return table;
  }

  /** Opens {@code request}, which must be for this table. Every executor reads through it. */
  public Scan openScan(ScanRequest request, Function<ScanRequest, Scan> scanner) {
    checkArgument(isTableOf(request), "the request is not for table=%s", table.getName());
    return scanner.apply(request);
  }

  public boolean isTableOf(ScanRequest request) {
    return request.table().getId() == table.getId();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AuthorizedTable that && table.equals(that.table);
  }

  @Override
  public int hashCode() {
    return table.hashCode();
  }
}
