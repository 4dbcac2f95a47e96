package dev.lockstep.transaction.sql;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A position in a token list, with the steps of a recursive-descent parser. A <em>phrase</em> is a
 * space-separated sequence of keywords and symbols, such as {@code "IF NOT EXISTS"}.
 */
public final class TokenCursor {
  private static final String DATABASE_NAME = "lockstep";
  private static final Splitter PHRASE_SPLITTER = Splitter.on(' ');
  private static final int MAX_QUOTED_TOKEN_LENGTH = 40;

  private final List<Token> tokens;
  private final @Nullable String defaultDataset;
  private int position;

  public TokenCursor(List<Token> tokens) {
    this(tokens, null);
  }

  /** Creates a cursor that resolves unqualified table names in {@code defaultDataset}. */
  TokenCursor(List<Token> tokens, @Nullable String defaultDataset) {
    this.tokens = tokens;
    this.defaultDataset = defaultDataset;
  }

  public boolean isAtEnd() {
    return position == tokens.size();
  }

  /** Returns whether any of {@code phrases} starts at the cursor. */
  public boolean isAt(String... phrases) {
    for (String phrase : phrases) {
      if (getMatchLength(phrase) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a dot follows the next token. */
  boolean isAtQualifier() {
    return getPosition() + 1 < tokens.size() && tokens.get(getPosition() + 1).matches(".");
  }

  /** Consumes {@code phrase} if it starts at the cursor. */
  public boolean accept(String phrase) {
    int matchLength = getMatchLength(phrase);
    position += matchLength;
    return matchLength > 0;
  }

  /** Consumes the next token if it is of {@code kind}. */
  public Optional<Token> acceptToken(Token.Kind kind) {
    return !isAtEnd() && tokens.get(position).kind() == kind
        ? Optional.of(tokens.get(position++))
        : Optional.empty();
  }

  /** Consumes the next token if it is an identifier, and returns it unquoted. */
  public Optional<String> acceptIdentifier() {
    return !isAtEnd() && tokens.get(position).isIdentifier()
        ? Optional.of(tokens.get(position++).getUnquotedText())
        : Optional.empty();
  }

  public void expect(String phrase) {
    if (!accept(phrase)) {
      throw createSyntaxError(phrase);
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError("the end of the statement");
    }
  }

  /** Fails with {@code remedy} if one of the unsupported {@code phrases} starts at the cursor. */
  void rejectUnsupported(String remedy, String... phrases) {
    for (String phrase : phrases) {
      if (isAt(phrase)) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "%s at position %d is not supported; %s".formatted(phrase, getOffset() + 1, remedy));
      }
    }
  }

  public String readIdentifier(String description) {
    return acceptIdentifier().orElseThrow(() -> createSyntaxError(description));
  }

  String readColumnName() {
    return readIdentifier("a column name");
  }

  String readDatasetName() {
    return readQualifiedName(1, "a dataset name").getFirst();
  }

  TableName readTableName() {
    List<String> parts = readQualifiedName(2, "a name of the form dataset.table");
    return new TableName(parts.get(0), parts.get(1));
  }

  /** Reads a name of {@code partCount} parts, which the database name may precede. */
  private List<String> readQualifiedName(int partCount, String description) {
    int start = position;
    List<String> parts = new ArrayList<>();
    do {
      parts.add(readIdentifier(description));
    } while (accept("."));
    if (parts.size() == partCount + 1 && Ascii.equalsIgnoreCase(parts.getFirst(), DATABASE_NAME)) {
      parts.removeFirst();
    }
    if (parts.size() == partCount - 1 && defaultDataset != null) {
      parts.addFirst(defaultDataset);
    }
    if (parts.size() != partCount) {
      position = start;
      throw createSyntaxError(description);
    }
    return parts;
  }

  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(",") && !isAt(")"));
    return elements;
  }

  <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
    expect("(");
    List<T> elements = readList(elementReader);
    expect(")");
    return elements;
  }

  public List<String> readColumnList() {
    return readParenthesizedList(this::readColumnName);
  }

  /**
   * Reads up to the first of {@code terminators} outside brackets and CASE expressions, the closing
   * bracket of an enclosing level, a semicolon, or the end.
   */
  SqlFragment readFragment(String description, String... terminators) {
    int start = position;
    int bracketDepth = 0;
    int caseDepth = 0;
    for (; !isAtEnd() && !isAt(";"); position++) {
      Token token = tokens.get(position);
      if (bracketDepth == 0 && !followsKeywordEscape()) {
        if (caseDepth == 0 && isAt(terminators)) {
          break;
        }
        caseDepth += token.matches("CASE") ? 1 : caseDepth > 0 && token.matches("END") ? -1 : 0;
      }
      if (bracketDepth + token.getNestingChange() < 0) {
        break;
      }
      bracketDepth += token.getNestingChange();
    }
    if (position == start || bracketDepth > 0) {
      throw createSyntaxError(position == start ? description : "a closing bracket");
    }
    return getFragmentSince(start);
  }

  /** Like {@link #readFragment}, but returns the part of {@code sql}, the source of the tokens. */
  public String readSource(String sql, String description, String... terminators) {
    int start = getOffset();
    readFragment(description, terminators);
    return sql.substring(start, tokens.get(position - 1).getEndOffset());
  }

  int getPosition() {
    return position;
  }

  SqlFragment getFragmentSince(int start) {
    return new SqlFragment(tokens.subList(start, position));
  }

  /** A keyword starts no clause in {@code t.when} or {@code IS DISTINCT FROM}. */
  private boolean followsKeywordEscape() {
    return position > 0
        && (tokens.get(position - 1).matches(".")
            || (tokens.get(position - 1).matches("DISTINCT") && isAt("FROM")));
  }

  /** Runs {@code parser}, and restores the position if it returns nothing. */
  <T> Optional<T> parseOrBacktrack(Supplier<Optional<T>> parser) {
    int start = position;
    Optional<T> result = parser.get();
    if (result.isEmpty()) {
      position = start;
    }
    return result;
  }

  public LockstepException createSyntaxError(String expected) {
    String found =
        isAtEnd()
            ? "the end of the statement"
            : Ascii.truncate(tokens.get(position).text(), MAX_QUOTED_TOKEN_LENGTH, "...");
    return Lexer.createError("expected %s but found %s".formatted(expected, found), getOffset());
  }

  private int getOffset() {
    if (!isAtEnd()) {
      return tokens.get(position).offset();
    }
    return tokens.isEmpty() ? 0 : tokens.getLast().offset() + tokens.getLast().text().length();
  }

  private int getMatchLength(String phrase) {
    int index = position;
    for (String word : PHRASE_SPLITTER.split(phrase)) {
      if (index == tokens.size() || !tokens.get(index++).matches(word)) {
        return 0;
      }
    }
    return index - position;
  }
}
