package dev.lockstep.postgres.catalog;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.lexer.Token.Kind;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Recognizes the queries that only list or cancel running statements. Their vocabulary has no
 * table, join, subquery or function that builds a value, so they do a bounded amount of work for
 * each running statement.
 */
final class ActivityQueries {
  private static final String VIEW_NAME = "pg_stat_activity";
  private static final int MAX_TOKEN_COUNT = 128;

  /** Each further {@code %} inside a pattern can multiply its time by the length of the text. */
  private static final Pattern LINEAR_LIKE_PATTERN = Pattern.compile("%?[^%]{0,100}%?");

  private static final Set<String> CANCEL_FUNCTIONS =
      Set.of(
          Definitions.MACRO_PREFIX + "pg_cancel_backend",
          Definitions.MACRO_PREFIX + "pg_terminate_backend");

  private static final Set<String> OTHER_TERMS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  "datid datname pid usename application_name client_addr backend_start xact_start"
                      + " query_start state_change wait_event_type wait_event state query"
                      + " backend_type count now current_timestamp interval int integer int4 bigint"
                      + " int8 text varchar as where and or not is null in order by asc desc limit"
                      + " ( ) , ; * - :: = <> != < <= > >= "
                      + Definitions.MACRO_PREFIX
                      + "pg_backend_pid"));

  private ActivityQueries() {}

  /** {@code tokens} are those of a {@link CatalogQuery}. */
  static boolean isBounded(List<Token> tokens) {
    if (tokens.size() > MAX_TOKEN_COUNT || !getTerm(tokens, 0).equals("select")) {
      return false;
    }
    boolean accessesActivity = false;
    for (int index = 1; index < tokens.size(); index++) {
      String term = getTerm(tokens, index);
      if (term.equals("from")) {
        if (!getTerm(tokens, ++index).equals(VIEW_NAME)
            || !Set.of("", ";", "where", "order", "limit").contains(getTerm(tokens, index + 1))) {
          return false;
        }
        accessesActivity = true;
      } else if (CANCEL_FUNCTIONS.contains(term)) {
        accessesActivity = true;
      } else if (!isOtherToken(tokens, index)) {
        return false;
      }
    }
    return accessesActivity;
  }

  private static boolean isOtherToken(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    if (token.matches("like") || token.matches("ilike")) {
      // Adjacent strings are concatenated.
      return isString(tokens, index + 1)
          && !isString(tokens, index + 2)
          && LINEAR_LIKE_PATTERN.matcher(tokens.get(index + 1).getUnquotedText()).matches();
    }
    return switch (token.kind()) {
      case STRING, NUMBER, PARAMETER -> true;
      case OPAQUE_LITERAL -> false;
      case WORD, QUOTED_IDENTIFIER, SYMBOL ->
          OTHER_TERMS.contains(getTerm(tokens, index))
              || (token.isIdentifier() && isAliasPosition(tokens, index));
    };
  }

  private static boolean isAliasPosition(List<Token> tokens, int index) {
    return tokens.get(index - 1).matches("as")
        && Set.of("", ";", ",", "from").contains(getTerm(tokens, index + 1));
  }

  private static boolean isString(List<Token> tokens, int index) {
    return index < tokens.size() && tokens.get(index).kind() == Kind.STRING;
  }

  /** Returns the token's text in lower case, with any quotes, or "" after the last token. */
  private static String getTerm(List<Token> tokens, int index) {
    return index < tokens.size() ? Ascii.toLowerCase(tokens.get(index).text()) : "";
  }
}
