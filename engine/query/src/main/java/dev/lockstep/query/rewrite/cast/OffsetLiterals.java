package dev.lockstep.query.rewrite.cast;

import com.google.common.collect.Iterables;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a string such as {@code '2027-01-07T10:00+02:00'} where its context makes it a TIMESTAMP
 * or DATE. DuckDB would ignore the offset, although a load converts the same text to UTC. It also
 * ignores the name of a zone.
 */
public final class OffsetLiterals implements Rewrite {
  private static final String OFFSET = " *[-+][0:]*[1-9][\\d:]*";
  private static final String ZONE_NAME = " (?!(?i:Z|(Etc/)?(UTC|GMT)) *')[A-Za-z][-+:/\\w]*";
  private static final Pattern LITERAL =
      Pattern.compile(
          "' *\\d{4}[-/]\\d\\d?[-/]\\d\\d?[ T]+\\d\\d?:[\\d:.]+(%s|%s) *'"
              .formatted(OFFSET, ZONE_NAME));

  private static final Set<String> LOCAL_TYPES =
      Set.of("DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS");

  /** Each takes a binding of the statement. Only a list of values without a type has more. */
  private static final int MAX_SINGLE_PROBE_COUNT = 32;

  /** Returns whether {@code tokens} have such a string that is not cast. */
  public static boolean hasUncastLiteral(List<Token> tokens) {
    return !listUncastTokens(tokens).isEmpty();
  }

  private static boolean isOffsetLiteral(String sql) {
    return sql.startsWith("'") && LITERAL.matcher(sql).matches();
  }

  @Override
  public String classifyValue(String sql, Token literal) {
    return isOffsetLiteral(sql) ? "offset" : "";
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    if (query.getArguments().listValues().stream().noneMatch(OffsetLiterals::isOffsetLiteral)) {
      return;
    }
    Function<String, List<String>> typeInferrer = query.getContext()::inferParameterTypes;
    String sql = query.render();
    List<Token> uses = listUncastTokens(Lexer.tokenize(sql));
    List<String> types =
        uses.isEmpty() ? List.of() : typeInferrer.apply(insertPlaceholders(sql, uses));
    int probeCount = 0;
    for (int index = 0; index < uses.size(); index++) {
      Token use = uses.get(index);
      // DuckDB stops inferring at the first placeholder without a type.
      String type = index < types.size() ? types.get(index) : "UNKNOWN";
      if (!LOCAL_TYPES.contains(type)
          && !Set.of("VARCHAR", "TIMESTAMP WITH TIME ZONE").contains(type)
          && probeCount++ < MAX_SINGLE_PROBE_COUNT) {
        type = Iterables.getFirst(typeInferrer.apply(insertPlaceholders(sql, List.of(use))), type);
      }
      if (LOCAL_TYPES.contains(type)) {
        throw Ast.createError(
            "%s has a UTC offset or a time zone, but is used as a %s; cast it to TIMESTAMPTZ for the time in UTC, or to %2$s to ignore that"
                .formatted(use.text(), type));
      }
    }
  }

  private static String insertPlaceholders(String sql, List<Token> uses) {
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (int index = 0; index < uses.size(); index++) {
      result.append(sql, start, uses.get(index).offset()).append('$').append(index + 1);
      start = uses.get(index).getEndOffset();
    }
    return result.append(sql, start, sql.length()).toString();
  }

  private static List<Token> listUncastTokens(List<Token> tokens) {
    return IntStream.range(0, tokens.size())
        .filter(index -> isOffsetLiteral(tokens.get(index).text()) && !isCast(tokens, index))
        .mapToObj(tokens::get)
        .toList();
  }

  private static boolean isCast(List<Token> tokens, int index) {
    int before = index - 1;
    int after = index + 1;
    while (matchesAny(tokens, before, "(") && matchesAny(tokens, after, ")")) {
      before--;
      after++;
    }
    return matchesAny(tokens, index - 1, "DATE", "DATETIME", "TIMESTAMP", "TIMESTAMPTZ", "ZONE")
        || matchesAny(tokens, after, "::")
        || (matchesAny(tokens, before - 1, "CAST", "TRY_CAST") && matchesAny(tokens, after, "AS"));
  }

  private static boolean matchesAny(List<Token> tokens, int index, String... texts) {
    return index >= 0
        && index < tokens.size()
        && Stream.of(texts).anyMatch(tokens.get(index)::matches);
  }
}
