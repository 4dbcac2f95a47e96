package dev.lockstep.transaction.dml;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.SqlFragment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the pairs of target and source columns that the join of a MERGE requires to be equal. */
final class JoinColumns {
  /** The tokens of {@code t.a = s.b}. */
  private static final int EQUALITY_TOKEN_COUNT = 7;

  private static final Set<TypeKind> INTEGER_KINDS =
      Sets.immutableEnumSet(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  private final ChangeQuery query;
  private final String sourceAlias;
  private final List<ResultColumn> sourceColumns;
  private final Map<Column, String> pairs = new LinkedHashMap<>();

  private JoinColumns(ChangeQuery query, String sourceAlias, List<ResultColumn> sourceColumns) {
    this.query = query;
    this.sourceAlias = sourceAlias;
    this.sourceColumns = sourceColumns;
  }

  /** Returns the name of the source column for each such target column. May miss pairs. */
  static Map<Column, String> find(
      Merge merge, ChangeQuery query, List<ResultColumn> sourceColumns) {
    JoinColumns finder = new JoinColumns(query, merge.sourceAlias(), sourceColumns);
    merge.usingColumns().forEach(name -> finder.addPair(name, name));
    SqlFragment condition = merge.condition();
    if (condition != null) {
      condition.splitConjunction().forEach(operand -> finder.addEquality(operand.tokens()));
    }
    return finder.pairs;
  }

  private void addEquality(List<Token> tokens) {
    if (tokens.size() != EQUALITY_TOKEN_COUNT || !tokens.get(3).matches("=")) {
      return;
    }
    List<Token> left = tokens.subList(0, 3);
    List<Token> right = tokens.subList(4, EQUALITY_TOKEN_COUNT);
    String targetAlias = query.target().getVisibleName();
    if (isColumnOf(left, targetAlias) && isColumnOf(right, sourceAlias)) {
      addPair(left.getLast().getUnquotedText(), right.getLast().getUnquotedText());
    } else if (isColumnOf(right, targetAlias) && isColumnOf(left, sourceAlias)) {
      addPair(right.getLast().getUnquotedText(), left.getLast().getUnquotedText());
    }
  }

  private static boolean isColumnOf(List<Token> reference, String alias) {
    return reference.getFirst().isIdentifier()
        && Ascii.equalsIgnoreCase(reference.getFirst().getUnquotedText(), alias)
        && reference.get(1).matches(".")
        && reference.getLast().isIdentifier();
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
