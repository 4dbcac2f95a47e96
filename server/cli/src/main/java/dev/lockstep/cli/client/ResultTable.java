package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows of JSON values under column names. */
record ResultTable(List<String> columnNames, List<List<JsonNode>> rows) {
  private static final CharMatcher CSV_SPECIAL_CHARACTERS = CharMatcher.anyOf(",\"\r\n");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Converts the result of one statement of a query response. */
  static ResultTable fromQueryResult(JsonNode result) {
    return new ResultTable(
        result.path("columns").valueStream().map(column -> column.path("name").asText()).toList(),
        result.path("rows").valueStream().map(row -> row.valueStream().toList()).toList());
  }

  /** Converts an array of objects, with one column for each field that any of them has. */
  static ResultTable fromObjects(JsonNode objects) {
    List<String> names =
        objects
            .valueStream()
            .flatMap(JsonNode::propertyStream)
            .map(Map.Entry::getKey)
            .distinct()
            .toList();
    return new ResultTable(
        names,
        objects.valueStream().map(object -> names.stream().map(object::path).toList()).toList());
  }

  void print(OutputFormat format, PrintWriter output) {
    switch (format) {
      case TABLE -> printAligned(output);
      case CSV -> printCsv(rows.iterator(), output);
      case JSON -> printJson(rows.iterator(), output);
    }
    output.flush();
  }

  private void printAligned(PrintWriter output) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(columnNames.stream().map(ResultTable::replaceControlCharacters).toList());
    rows.forEach(row -> lines.add(row.stream().map(ResultTable::formatCell).toList()));
    int[] widths =
        IntStream.range(0, columnNames.size())
            .map(
                column ->
                    lines.stream().mapToInt(line -> line.get(column).length()).max().orElse(0))
            .toArray();
    lines.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    for (List<String> line : columnNames.isEmpty() ? List.<List<String>>of() : lines) {
      output.println(
          IntStream.range(0, widths.length)
              .mapToObj(column -> Strings.padEnd(line.get(column), widths[column], ' '))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
    output.println(rows.size() == 1 ? "(1 row)" : "(%d rows)".formatted(rows.size()));
  }

  /** Like {@link #print}, but holds the rows only to align them. No row may consist of NULLs. */
  static void printStream(
      List<String> columnNames,
      Iterator<List<JsonNode>> rows,
      OutputFormat format,
      PrintWriter output) {
    ResultTable header = new ResultTable(columnNames, List.of());
    switch (format) {
      case TABLE -> new ResultTable(columnNames, Lists.newArrayList(rows)).printAligned(output);
      case CSV -> header.printCsv(rows, output);
      case JSON -> header.printJson(rows, output);
    }
    output.flush();
  }

  private void printCsv(Iterator<List<JsonNode>> printedRows, PrintWriter output) {
    List<String> header = new ArrayList<>(columnNames.stream().map(ResultTable::quoteCsv).toList());
    if (needsNullRowMark()) {
      addNullRowMark(header);
    }
    output.println(String.join(",", header));
    while (printedRows.hasNext()) {
      output.println(
          printedRows.next().stream()
              .map(value -> isNull(value) ? "" : quoteCsv(formatText(value)))
              .collect(Collectors.joining(",")));
    }
  }

  /**
   * Quotes around the first name are no mark if it is the only one, or if it or the second needs
   * them.
   */
  private static void addNullRowMark(List<String> header) {
    boolean needsByteOrderMark =
        header.size() == 1 || header.stream().limit(2).anyMatch(name -> name.startsWith("\""));
    header
        .subList(0, needsByteOrderMark ? Math.min(2, header.size()) : 1)
        .replaceAll(name -> name.startsWith("\"") ? name : '"' + name + '"');
    if (needsByteOrderMark) {
      header.set(0, BYTE_ORDER_MARK + header.getFirst());
    }
  }

  /**
   * Returns whether a load could take a row of NULLs for a spreadsheet's padding. With one column,
   * it can only do so at the end.
   */
  private boolean needsNullRowMark() {
    if (columnNames.size() == 1) {
      return !rows.isEmpty() && isNull(rows.getLast().getFirst());
    }
    return !columnNames.isEmpty()
        && rows.stream().anyMatch(row -> row.stream().allMatch(ResultTable::isNull));
  }

  private void printJson(Iterator<List<JsonNode>> printedRows, PrintWriter output) {
    List<String> names = getDistinctNames();
    output.print('[');
    while (printedRows.hasNext()) {
      List<JsonNode> row = printedRows.next();
      ObjectNode object = ApiClient.JSON.createObjectNode();
      for (int column = 0; column < names.size(); column++) {
        object.set(names.get(column), row.get(column));
      }
      output.print(object + (printedRows.hasNext() ? "," : ""));
    }
    output.println(']');
  }

  /** A join can return two columns with one name, and an object would drop one of them. */
  private List<String> getDistinctNames() {
    Set<String> names = new LinkedHashSet<>();
    for (String name : columnNames) {
      String candidate = name;
      if (names.contains(name)) {
        // A generated name must not take that of a later column.
        for (int suffix = 1;
            names.contains(candidate) || columnNames.contains(candidate);
            suffix++) {
          candidate = name + "_" + suffix;
        }
      }
      names.add(candidate);
    }
    return List.copyOf(names);
  }

  private static String formatCell(JsonNode value) {
    if (value.isMissingNode()) {
      return "";
    }
    return value.isNull() ? "NULL" : replaceControlCharacters(formatText(value));
  }

  /** Stored text must not move the cursor or send escape sequences to the terminal. */
  private static String replaceControlCharacters(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }

  private static String formatText(JsonNode value) {
    return value.isValueNode() ? value.asText() : value.toString();
  }

  private static boolean isNull(JsonNode value) {
    return value.isNull() || value.isMissingNode();
  }

  private static String quoteCsv(String text) {
    return text.isEmpty() || CSV_SPECIAL_CHARACTERS.matchesAnyOf(text)
        ? '"' + text.replace("\"", "\"\"") + '"'
        : text;
  }
}
