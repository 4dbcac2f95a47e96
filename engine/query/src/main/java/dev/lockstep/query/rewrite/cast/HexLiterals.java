package dev.lockstep.query.rewrite.cast;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Makes a string such as {@code '\xdeadbeef'} mean four bytes where it is used as a BLOB, as it
 * does in files and on the PostgreSQL port. DuckDB would decode only its first two digits.
 */
public final class HexLiterals implements Rewrite {
  /** The regular expression for the text of more than one byte. */
  private static final String HEX_TEXT = "\\\\x[0-9a-fA-F]{4,}";

  private static final String PREFIX = "'\\x";
  private static final Pattern LITERAL = Pattern.compile("'" + HEX_TEXT + "'");

  @Override
  public String classifyValue(String sql, Token literal) {
    return occursIn(sql) ? sql : "";
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    Arguments escaped =
        escapeBlobs(
            query.getArguments(), query::renderWith, query.getContext()::inferParameterTypes);
    if (!escaped.equals(query.getArguments())) {
      // The filters of each execution need the new values too.
      query.getContext().limitReuse(RewriteContext.Reuse.NONE);
      query.setArguments(escaped);
    }
  }

  public static boolean occursIn(String sql) {
    return sql.contains(PREFIX) && LITERAL.matcher(sql).find();
  }

  /** Renders {@code textColumn} with such values in DuckDB's spelling. */
  public static String renderEscaping(String textColumn) {
    return "if(regexp_full_match(%1$s, '%2$s'), regexp_replace(%1$s[3:], '..?', '\\\\x\\0', 'g'), %1$s)"
        .formatted(textColumn, HEX_TEXT);
  }

  private static boolean isHexLiteral(String sql) {
    return sql.startsWith(PREFIX) && LITERAL.matcher(sql).matches();
  }

  /**
   * Returns {@code arguments} with those strings in DuckDB's spelling.
   *
   * @param renderer returns the statement for its arguments
   * @param typeInferrer returns the types of the placeholders $1, $2, ... of a statement
   */
  private static Arguments escapeBlobs(
      Arguments arguments,
      Function<Arguments, String> renderer,
      Function<String, List<String>> typeInferrer) {
    if (arguments.listValues().stream().noneMatch(HexLiterals::isHexLiteral)) {
      return arguments;
    }
    List<String> values = new ArrayList<>(arguments.listValues());
    int[] indexes =
        IntStream.range(0, values.size()).filter(i -> isHexLiteral(values.get(i))).toArray();
    String sql = renderer.apply(arguments.insertPlaceholders(indexes));
    List<String> types = typeInferrer.apply(sql);
    Multiset<String> useCounts = HashMultiset.create(Lists.transform(listUses(sql), Token::text));
    for (int i = 0; i < indexes.length; i++) {
      String literal = values.get(indexes[i]);
      // DuckDB stops inferring at the first placeholder without a type, and has one for all uses.
      boolean isInferred =
          i < types.size()
              && List.of("BLOB", "VARCHAR").contains(types.get(i))
              && useCounts.count("$" + (i + 1)) <= 1;
      if (isInferred
          ? types.get(i).equals("BLOB")
          : isUsedAsBlob(
              renderer.apply(arguments.insertPlaceholders(indexes[i])), literal, typeInferrer)) {
        String digits = literal.substring(PREFIX.length(), literal.length() - 1);
        String escaped = PREFIX + String.join("\\x", Splitter.fixedLength(2).split(digits)) + "'";
        // A use that infers no type, as in hex($1), must not see the escaped text.
        boolean isShared =
            indexes[i] >= arguments.literals().size() && useCounts.count("$" + (i + 1)) > 1;
        values.set(indexes[i], isShared ? SqlLiterals.cast(escaped, "BLOB") : escaped);
      }
    }
    return arguments.withValues(values);
  }

  /** Infers the type of each placeholder of {@code sql}, with {@code literal} for the others. */
  private static boolean isUsedAsBlob(
      String sql, String literal, Function<String, List<String>> typeInferrer) {
    List<Token> uses = listUses(sql);
    Set<String> types = new HashSet<>();
    for (Token inferred : uses) {
      StringBuilder variant = new StringBuilder(sql);
      for (Token use : uses.reversed()) {
        if (!use.equals(inferred)) {
          variant.replace(use.offset(), use.getEndOffset(), literal);
        }
      }
      types.addAll(typeInferrer.apply(variant.toString()));
    }
    if (types.contains("BLOB") && types.contains("VARCHAR")) {
      throw Ast.createError(
          "a hexadecimal string parameter is used as both BLOB and VARCHAR; pass it as two parameters");
    }
    return types.contains("BLOB");
  }

  private static List<Token> listUses(String sql) {
    return Lexer.tokenize(sql).stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .toList();
  }
}
