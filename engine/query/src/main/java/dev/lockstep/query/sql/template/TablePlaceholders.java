package dev.lockstep.query.sql.template;

import com.google.common.base.Ascii;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.syntax.Literal;
import dev.lockstep.sql.lexer.Token;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Renames the datasets and tables of a statement consistently, so that statements on thousands of
 * tables share one template. It guesses from tokens; {@link #fitsTemplate} verifies the guess.
 */
final class TablePlaceholders {
  /** Random, so that no statement contains it. */
  private static final String PREFIX =
      "n" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());

  private static final String DATASET_PREFIX = PREFIX + "d";

  /** Bounds the time of the linear searches. Further names stay as they are. */
  private static final int MAX_NAME_COUNT = 16;

  private static final int TYPICAL_TOKEN_LENGTH = 8;

  /** The tokens to rename, in order. */
  private final List<Token> tokens = new ArrayList<>();

  private final List<String> placeholders = new ArrayList<>();

  /** Selects the names that occur only in {@code dataset.table}, with that dataset after a FROM. */
  TablePlaceholders(List<Token> all) {

    List<String> datasets = new ArrayList<>();
    for (int i = 1; i < all.size(); i++) {
      if (isQualifier(all, i)
          && (all.get(i - 1).matches("FROM") || all.get(i - 1).matches("JOIN"))) {
        addName(datasets, all.get(i));
      }
    }
    removeNamesUsedElsewhere(datasets, all, i -> isQualifier(all, i));
    IntPredicate isTable = i -> i >= 2 && findName(datasets, all.get(i - 2)) >= 0;
    List<String> tables = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      if (isTable.test(i)) {
        addName(tables, all.get(i));
      }
    }
    removeNamesUsedElsewhere(tables, all, isTable);
    for (Token token : all) {
      int datasetIndex = findName(datasets, token);
      int tableIndex = findName(tables, token);
      if (datasetIndex >= 0 || tableIndex >= 0) {
        tokens.add(token);
        placeholders.add(
            datasetIndex >= 0 ? DATASET_PREFIX + datasetIndex : PREFIX + "t" + tableIndex);
      }
    }
  }

  private static boolean isQualifier(List<Token> all, int index) {
    return index + 2 < all.size()
        && all.get(index + 1).matches(".")
        && all.get(index).isIdentifier()
        && all.get(index + 2).isIdentifier()
        && (index == 0 || !all.get(index - 1).matches("."))
        && !Ascii.equalsIgnoreCase(all.get(index).getUnquotedText(), "recurring");
  }

  private static void addName(List<String> names, Token token) {
    if (names.size() < MAX_NAME_COUNT && findName(names, token) < 0) {
      names.add(token.getUnquotedText());
    }
  }

  private static int findName(List<String> names, Token token) {
    for (int i = 0; token.isIdentifier() && i < names.size(); i++) {
      if (Ascii.equalsIgnoreCase(names.get(i), token.getUnquotedText())) {
        return i;
      }
    }
    return -1;
  }

  private static void removeNamesUsedElsewhere(
      List<String> names, List<Token> all, IntPredicate isExpectedUse) {
    for (int i = 0; i < all.size(); i++) {
      int nameIndex = findName(names, all.get(i));
      if (nameIndex >= 0 && !isExpectedUse.test(i)) {
        names.remove(nameIndex);
      }
    }
  }

  /**
   * Returns the statement with placeholders for the names, with each literal replaced, and without
   * comments, in which tools put request ids.
   */
  String renameAll(InLists statement, Function<Literal, String> toReplacement) {
    List<Literal> literals = statement.getLiterals();
    StringBuilder renamed = new StringBuilder(TYPICAL_TOKEN_LENGTH * statement.getTokens().size());
    int nameIndex = 0;
    int literalIndex = 0;
    for (Token token : statement.getTokens()) {
      renamed.append(token.separator());
      if (nameIndex < tokens.size() && tokens.get(nameIndex).offset() == token.offset()) {
        renamed.append('"').append(placeholders.get(nameIndex++)).append('"');
      } else if (literalIndex < literals.size()
          && literals.get(literalIndex).token().offset() == token.offset()) {
        renamed.append(toReplacement.apply(literals.get(literalIndex++)));
      } else {
        renamed.append(token.text());
      }
    }
    return renamed.toString();
  }

  /**
   * Returns whether each renamed dataset went into a scan. One that is left in the text was part of
   * a column reference, a column name or a SHOW statement. No column may be named after a renamed
   * table either.
   */
  static boolean fitsTemplate(StatementParser.Parsed renamed) {
    Template template = renamed.template();
    Arguments arguments =
        new Arguments(
            renamed.literals(),
            Collections.nCopies(template.parameterCount(), ""),
            Instant.EPOCH,
            null,
            () -> 0);
    return !template.body().render(arguments, _ -> "").contains(DATASET_PREFIX)
        && template.slots().getPartsOfNames().stream().noneMatch(part -> part.startsWith(PREFIX));
  }

  /** Returns the template of the renamed statement, with this statement's names in its scans. */
  Template restoreNames(Template shared) {
    List<Scan> scans = new ArrayList<>();
    for (Scan scan : shared.scans()) {
      scans.add(
          scan.dataset() == null
              ? scan
              : new Scan(
                  restoreName(scan.dataset()),
                  restoreName(scan.name()),
                  scan.subject(),
                  scan.columnNames(),
                  scan.condition(),
                  scan.keyQualifiers(),
                  scan.requiredColumns(),
                  scan.isUnused()));
    }
    return shared.withScans(scans);
  }

  private String restoreName(String name) {
    int index = placeholders.indexOf(name);
    return index < 0 ? name : tokens.get(index).getUnquotedText();
  }
}
