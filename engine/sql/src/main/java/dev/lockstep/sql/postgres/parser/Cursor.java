package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.DialectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A position in the tokens of a statement. It can move back, since FROM is read before SELECT. */
public final class Cursor {
  private static final int MAX_DEPTH = 128;

  /** The words that cannot be a column name or an alias without quotes. */
  private static final ImmutableSet<String> RESERVED_WORDS =
      ImmutableSet.copyOf(
          Splitter.on(CharMatcher.whitespace())
              .split(
                  """
          all and anti any array as asc asof both by case cast collate cross default desc
          distinct do else end except false fetch for from full glob group having ilike in inner
          intersect into is isnull join lateral leading left like limit natural not notnull null
          offset on only or order outer overlaps pivot positional qualify returning right select
          semi similar some table tablesample then to trailing true union unpivot using variadic
          when where window with"""));

  private final List<Token> tokens;
  private final String[] keywords;
  private final Token endToken;
  private int position;
  private int depth;

  public Cursor(List<Token> tokens) {
    this.tokens = tokens;
    keywords =
        tokens.stream()
            .map(
                token ->
                    token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.SYMBOL
                        ? Ascii.toLowerCase(token.text())
                        : "")
            .toArray(String[]::new);
    endToken =
        new Token(
            Token.Kind.SYMBOL, "", tokens.isEmpty() ? 0 : tokens.getLast().getEndOffset(), "");
  }

  public int getPosition() {
    return position;
  }

  public void setPosition(int newPosition) {
    position = newPosition;
  }

  public boolean isAtEnd() {
    return position >= tokens.size();
  }

  public Token peekToken(int distance) {
    return position + distance < tokens.size() ? tokens.get(position + distance) : endToken;
  }

  /** Returns a word in lower case or a symbol, and "" for any other token. */
  public String peekKeyword(int distance) {
    return position + distance < keywords.length ? keywords[position + distance] : "";
  }

  Token readToken() {
    if (isAtEnd()) {
      throw createSyntaxError();
    }
    return tokens.get(position++);
  }

  public boolean isAt(String... sequence) {
    for (int index = 0; index < sequence.length; index++) {
      if (!peekKeyword(index).equals(sequence[index])) {
        return false;
      }
    }
    return true;
  }

  public boolean isAtAny(Set<String> alternatives) {
    return alternatives.contains(peekKeyword(0));
  }

  boolean isAtName() {
    return peekToken(0).isIdentifier() && !isAtAny(RESERVED_WORDS);
  }

  public boolean accept(String... sequence) {
    boolean matches = isAt(sequence);
    position += matches ? sequence.length : 0;
    return matches;
  }

  /** Consumes {@code sequence} and returns it after a space, or returns "" if it is absent. */
  String copyOptional(String... sequence) {
    return accept(sequence) ? " " + Ascii.toUpperCase(String.join(" ", sequence)) : "";
  }

  void expect(String... sequence) {
    if (!accept(sequence)) {
      throw createSyntaxError();
    }
  }

  /** Reads an identifier. PostgreSQL folds it to lower case unless it is quoted. */
  String readName() {
    if (!peekToken(0).isIdentifier()) {
      throw createSyntaxError();
    }
    Token token = readToken();
    return token.kind() == Token.Kind.WORD ? keywords[position - 1] : token.getUnquotedText();
  }

  List<String> readQualifiedName() {
    List<String> path = new ArrayList<>();
    do {
      path.add(readName());
    } while (accept("."));
    return path;
  }

  /** Reads {@code (name, ...)} if it is present. */
  List<String> readOptionalNames() {
    return accept("(") ? readListUntil(")", this::readName) : List.of();
  }

  <T> List<T> readList(Supplier<T> reader) {
    List<T> items = new ArrayList<>();
    do {
      items.add(reader.get());
    } while (accept(",")
        && !isAtEnd()
        && peekToken(0).getNestingChange() >= 0
        && !isAtAny(QueryParser.CLAUSE_KEYWORDS));
    return items;
  }

  /** Reads a list that may be empty, and its closing bracket. */
  <T> List<T> readListUntil(String bracket, Supplier<T> reader) {
    List<T> items = isAt(bracket) ? List.of() : readList(reader);
    expect(bracket);
    return items;
  }

  /** Skips one token, or a bracket with its content. */
  public void skipItem() {
    int level = 0;
    do {
      level += readToken().getNestingChange();
    } while (level > 0);
  }

  public String copyItem() {
    int start = position;
    skipItem();
    return copyFrom(start);
  }

  /** Copies tokens up to one of {@code terminators}, an unmatched bracket or the end. */
  public String copyUntil(Set<String> terminators) {
    int start = position;
    while (!isAtEnd() && peekToken(0).getNestingChange() >= 0 && !isAtAny(terminators)) {
      skipItem();
    }
    return copyFrom(start);
  }

  /** Returns the tokens consumed since {@code start} after a space, with words in lower case. */
  public String copyFrom(int start) {
    StringBuilder sql = new StringBuilder();
    for (int index = start; index < position; index++) {
      Token token = tokens.get(index);
      sql.append(index == start ? " " : token.separator())
          .append(keywords[index].isEmpty() ? token.text() : keywords[index]);
    }
    return sql.toString();
  }

  /** Runs a recursive step of a parser, with a limit that keeps it within the thread's stack. */
  <T> T readNested(Supplier<T> reader) {
    if (++depth > MAX_DEPTH) {
      throw new DialectException(
          "54001", "the statement is nested more than " + MAX_DEPTH + " deep");
    }
    T result = reader.get();
    depth--;
    return result;
  }

  /** Returns whether a token from {@code start} to the position could refer to {@code name}. */
  boolean hasReadName(int start, String name) {
    return tokens.subList(start, position).stream()
        .anyMatch(
            token -> token.isIdentifier() && Ascii.equalsIgnoreCase(token.getUnquotedText(), name));
  }

  public DialectException createSyntaxError() {
    return new DialectException(
        "42601",
        isAtEnd()
            ? "syntax error at end of input"
            : "syntax error at or near \"%s\", position %d"
                .formatted(
                    Ascii.truncate(peekToken(0).text(), 40, "..."), peekToken(0).offset() + 1));
  }

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quotePath(List<String> path) {
    return path.stream().map(Cursor::quoteName).collect(joining("."));
  }

  /** Returns {@code (name, ...)}, or "" for an empty list. */
  public static String quoteNames(List<String> names) {
    return names.isEmpty()
        ? ""
        : names.stream().map(Cursor::quoteName).collect(joining(", ", " (", ")"));
  }
}
