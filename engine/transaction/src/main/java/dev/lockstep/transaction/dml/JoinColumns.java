package dev.lockstep.transaction.dml;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.SqlFragment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the pairs of target and source columns that the join of a MERGE requires to be equal. */
final class JoinColumns {
  private static final Set<TypeKind> INTEGER_KINDS =
      Sets.immutableEnumSet(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  private final ChangeQuery query;
  private final Merge merge;
  private final List<ResultColumn> sourceColumns;
  private final Map<Column, String> pairs = new LinkedHashMap<>();

  private JoinColumns(ChangeQuery query, Merge merge, List<ResultColumn> sourceColumns) {
    this.query = query;
    this.merge = merge;
    this.sourceColumns = sourceColumns;
  }

  /** Returns the name of the source column for each such target column. May miss pairs. */
  static Map<Column, String> find(
      Merge merge, ChangeQuery query, List<ResultColumn> sourceColumns) {
    JoinColumns finder = new JoinColumns(query, merge, sourceColumns);
    merge.usingColumns().forEach(name -> finder.addPair(name, name));
    SqlFragment condition = merge.condition();
    if (condition != null) {
      condition.splitConjunction().forEach(operand -> finder.addEquality(operand.tokens()));
    }
    return finder.pairs;
  }

  private void addEquality(List<Token> tokens) {
    int index = Iterables.indexOf(tokens, token -> token.matches("="));
    if (index < 0) {
      return;
    }
    List<Token> left = tokens.subList(0, index);
    List<Token> right = tokens.subList(index + 1, tokens.size());
    if (isTargetColumn(left) && isSourceColumn(right)) {
      addPair(left.getLast().getUnquotedText(), right.getLast().getUnquotedText());
    } else if (isTargetColumn(right) && isSourceColumn(left)) {
      addPair(right.getLast().getUnquotedText(), left.getLast().getUnquotedText());
    }
  }

  private boolean isTargetColumn(List<Token> reference) {
    Target target = merge.target();
    return isColumnOf(reference, target.getVisibleName())
        || (target.alias() == null
            && isColumnOf(reference, target.table().dataset(), target.table().name()));
  }

  private boolean isSourceColumn(List<Token> reference) {
    return isColumnOf(reference, merge.sourceAlias())
        || merge
            .findSourceTable()
            .filter(table -> isColumnOf(reference, table.dataset(), table.name()))
            .isPresent();
  }

  private static boolean isColumnOf(List<Token> reference, String... qualifiers) {
    return reference.size() == 2 * qualifiers.length + 1
        && reference.getLast().isIdentifier()
        && IntStream.range(0, qualifiers.length)
            .allMatch(
                i ->
                    reference.get(2 * i).isIdentifier()
                        && Ascii.equalsIgnoreCase(
                            reference.get(2 * i).getUnquotedText(), qualifiers[i])
                        && reference.get(2 * i + 1).matches("."));
  }

  private void addPair(String targetName, String sourceName) {
    Column column = query.table().schema().findColumn(targetName).orElse(null);
    for (ResultColumn source : sourceColumns) {
      if (column != null
          && Ascii.equalsIgnoreCase(source.name(), sourceName)
          && source
              .findColumnType()
              .filter(type -> comparesExactly(type, column.type()))
              .isPresent()) {
        pairs.put(column, source.name());
      }
    }
  }

  /** Between other types, the comparison may round the target's value. */
  private static boolean comparesExactly(ColumnType source, ColumnType target) {
    return source.equals(target)
        || (INTEGER_KINDS.contains(source.kind()) && INTEGER_KINDS.contains(target.kind()));
  }
}
