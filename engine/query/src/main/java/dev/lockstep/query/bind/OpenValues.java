package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values of one statement, divided into what its analysis may read, which is part of the cache
 * key, and the open literals, which another statement may replace.
 *
 * <p>Rewrites work on inline values, so an open literal is traced through them by its text and its
 * adjacent tokens. It stays open only if the result has exactly the occurrences of its slot.
 * Otherwise a rewrite has used it, or the text is ambiguous, and the analysis is pinned to it.
 */
final class OpenValues {
  /**
   * What an analysis assumes beyond its key. Each map is keyed by the index of a value.
   *
   * @param equalIndexes an earlier value with the same literal, whose marker stands for both
   */
  record Conditions(Map<Integer, String> pinnedLiterals, Map<Integer, Integer> equalIndexes) {}

  /** The rewritten statement with a marker for each literal that stays open. */
  record Generalization(String sql, Conditions conditions) {}

  /** For each value, its text, or that without its open literal and the class of that literal. */
  final List<String> key = new ArrayList<>();

  /** Null for a value that is not open. */
  private final List<@Nullable String> literals = new ArrayList<>();

  private long length;

  OpenValues(List<ResolvedStatement.VariableValue> values) {
    for (ResolvedStatement.VariableValue value : values) {
      String sql = value.elements().getFirst();
      length += sql.length();
      Literal literal =
          value.use().isEvaluated() || value.getSlotLevel().compareTo(SlotLevel.EXPRESSION) < 0
              ? null
              : Iterables.getFirst(Literal.findAll(sql), null);
      literals.add(literal == null ? null : literal.token().text());
      key.add(literal == null ? sql : classifyValue(sql, literal));
    }
  }

  private static String classifyValue(String sql, Literal literal) {
    StringBuilder valueClass =
        new StringBuilder(replaceToken(sql, literal.token(), "\0" + literal.getTypeKey()));
    for (Rewrite rewrite : Rewrites.ALL) {
      valueClass.append(rewrite.classifyValue(sql, literal.token())).append('\0');
    }
    return valueClass.toString();
  }

  private static String replaceToken(String sql, Token token, String replacement) {
    return sql.substring(0, token.offset()) + replacement + sql.substring(token.getEndOffset());
  }

  /** Returns the characters of all values. */
  long getLength() {
    return length;
  }

  String getLiteral(int valueIndex) {
    return requireNonNull(literals.get(valueIndex));
  }

  boolean satisfy(Conditions conditions) {
    return conditions.pinnedLiterals.entrySet().stream()
            .allMatch(pinned -> getLiteral(pinned.getKey()).equals(pinned.getValue()))
        && conditions.equalIndexes.entrySet().stream()
            .allMatch(pair -> getLiteral(pair.getKey()).equals(getLiteral(pair.getValue())));
  }

  /** Leaves no literal of {@code rewrittenSql} open. */
  Generalization pinAll(String rewrittenSql) {
    return markLiterals(rewrittenSql, List.of(), Map.of());
  }

  /** {@code rewrittenSql} is the result of all rewrites of {@code statement}. */
  Generalization generalize(ResolvedStatement statement, String rewrittenSql) {
    Map<String, Integer> firstIndexes = new HashMap<>();
    List<String> slotTexts = new ArrayList<>(statement.listCurrentValues());
    for (int index = 0; index < literals.size(); index++) {
      if (literals.get(index) != null) {
        firstIndexes.putIfAbsent(getLiteral(index), index);
        String marker = MarkedSql.markValue(requireNonNull(firstIndexes.get(getLiteral(index))));
        String sql = slotTexts.get(index);
        slotTexts.set(index, replaceToken(sql, Literal.findAll(sql).getFirst().token(), marker));
      }
    }
    Map<String, Multiset<String>> original =
        collectNeighbors(Lexer.tokenize(statement.render(slotTexts::get)));
    List<Token> tokens = Lexer.tokenize(rewrittenSql);
    Map<String, Multiset<String>> rewritten = collectNeighbors(tokens);
    firstIndexes
        .entrySet()
        .removeIf(
            entry ->
                original.containsKey(entry.getKey())
                    || !Objects.equals(
                        original.get(MarkedSql.markValue(entry.getValue())),
                        rewritten.get(entry.getKey())));
    return markLiterals(rewrittenSql, tokens, firstIndexes);
  }

  /** Returns, for the text of each token, the pairs of tokens between which it occurs. */
  private static Map<String, Multiset<String>> collectNeighbors(List<Token> tokens) {
    Map<String, Multiset<String>> neighbors = new HashMap<>();
    for (int index = 0; index < tokens.size(); index++) {
      String previous = index == 0 ? "" : tokens.get(index - 1).text();
      String next = index + 1 == tokens.size() ? "" : tokens.get(index + 1).text();
      neighbors
          .computeIfAbsent(tokens.get(index).text(), _ -> HashMultiset.create())
          .add(previous + " " + next);
    }
    return neighbors;
  }

  /** {@code openIndexes} has the first value for each literal that stays open. */
  private Generalization markLiterals(
      String sql, List<Token> tokens, Map<String, Integer> openIndexes) {
    Map<Integer, String> pinnedLiterals = new HashMap<>();
    Map<Integer, Integer> equalIndexes = new HashMap<>();
    for (int index = 0; index < literals.size(); index++) {
      String literal = literals.get(index);
      Integer firstIndex = literal == null ? null : openIndexes.get(literal);
      if (literal != null && firstIndex == null) {
        pinnedLiterals.put(index, literal);
      } else if (firstIndex != null && firstIndex != index) {
        equalIndexes.put(index, firstIndex);
      }
    }
    StringBuilder marked = new StringBuilder();
    int position = 0;
    for (Token token : tokens) {
      Integer valueIndex = openIndexes.get(token.text());
      if (valueIndex != null) {
        marked.append(sql, position, token.offset()).append(MarkedSql.markValue(valueIndex));
        position = token.getEndOffset();
      }
    }
    return new Generalization(
        marked.append(sql, position, sql.length()).toString(),
        new Conditions(pinnedLiterals, equalIndexes));
  }
}
