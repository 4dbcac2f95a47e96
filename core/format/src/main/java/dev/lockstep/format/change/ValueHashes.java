package dev.lockstep.format.change;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The values behind a {@link ValueSignature} as 32-bit hashes, which can be stored, and stay
 * selective in the union of many writes. Each method returns empty if the values are no finite set.
 */
public final class ValueHashes {
  private ValueHashes() {}

  /** {@code columnId} must be that of {@link ValueSignature#findForReads}. */
  public static Optional<KeyHashes> findForReads(ChangeSet changeSet, Table table, int columnId) {
    return findForFilter(ValueSignature.createReadFilter(changeSet, table), columnId);
  }

  public static Optional<KeyHashes> findForWrite(Change.WriteRows write, int columnId) {
    return findForFilter(
        Filter.or(
            write.contents().stream()
                .map(content -> ValueSignature.createWriteFilter(content, columnId))
                .toList()),
        columnId);
  }

  private static Optional<KeyHashes> findForFilter(Filter filter, int columnId) {
    return listHashes(filter, columnId)
        .flatMap(hashes -> KeyHashes.of(hashes.stream().mapToInt(Integer::intValue)));
  }

  private static Optional<List<Integer>> listHashes(Filter filter, int columnId) {
    if (filter instanceof Filter.Or(var operands)) {
      List<Integer> union = new ArrayList<>();
      for (Filter operand : operands) {
        Optional<List<Integer>> hashes = listHashes(operand, columnId);
        if (hashes.isEmpty()) {
          return hashes;
        }
        union.addAll(hashes.get());
      }
      return Optional.of(union);
    }
    if (filter instanceof Filter.And(var operands)) {
      return operands.stream()
          .flatMap(operand -> listHashes(operand, columnId).stream())
          .findFirst();
    }
    return filter instanceof Filter.Range range
            && range.columnId() == columnId
            && range.isSingleValue()
        ? Optional.of(List.of(KeyHashes.hashKey(List.of(requireNonNull(range.lower())))))
        : Optional.empty();
  }
}
