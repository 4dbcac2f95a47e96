package dev.lockstep.differential.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.differential.engine.Outcome;
import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Statement;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ResultComparatorTest {
  private static final Statement STATEMENT = Statement.of("SELECT k, v FROM t");
  private static final Query UNORDERED = new Query(STATEMENT, List.of(), "", false);
  private static final Query ORDERED = new Query(STATEMENT, List.of(0), "", false);
  private static final Query TOP_TWO = new Query(STATEMENT, List.of(0), " LIMIT 2", false);

  @Test
  void comparesUnorderedRowsAsMultisets() {
    assertThat(compareRows(UNORDERED, "1a 2b 2b", "2b 1a 2b")).isEmpty();
    assertThat(compareRows(UNORDERED, "1a 2b 2b", "1a 1a 2b")).contains(Mismatch.Kind.ROWS);
    assertThat(compareRows(UNORDERED, "1a 2b", "1a")).contains(Mismatch.Kind.ROWS);
    assertThat(compareRows(UNORDERED, "1a 2b", "1a 2c")).contains(Mismatch.Kind.ROWS);
  }

  @Test
  void allowsOnlyTiesToChangeOrder() {
    assertThat(compareRows(ORDERED, "1a 2b 2c", "1a 2c 2b")).isEmpty();
    assertThat(compareRows(ORDERED, "1a 2b 2c", "2b 1a 2c")).contains(Mismatch.Kind.ORDER);
  }

  @Test
  void allowsLimitToChooseOnlyAmongTies() {
    assertThat(compareRows(TOP_TWO, "1a 2b", "1a 2c")).isEmpty();
    assertThat(compareRows(TOP_TWO, "1a 2b", "1a 2z")).contains(Mismatch.Kind.ROWS);
    assertThat(compareRows(TOP_TWO, "1a 2b", "1a 3d")).contains(Mismatch.Kind.ORDER);
    assertThat(compareRows(TOP_TWO, "2b 2c", "2b 2b")).contains(Mismatch.Kind.ROWS);
  }

  @Test
  void toleratesRoundingOnlyInApproximateColumns() {
    String name = Query.APPROXIMATE_PREFIX + "0";
    assertThat(compareValues(UNORDERED, name, 0.3, 0.1 + 0.2)).isEmpty();
    assertThat(compareValues(UNORDERED, name, Double.NaN, Double.NaN)).isEmpty();
    assertThat(compareValues(UNORDERED, name, 0.3, 0.300001)).isPresent();
    assertThat(compareValues(UNORDERED, name, Double.POSITIVE_INFINITY, 1)).isPresent();
    assertThat(compareValues(UNORDERED, "f", 0.3, 0.1 + 0.2)).isPresent();
  }

  @Test
  void comparesSignOfZeroOnlyInStoredValues() {
    assertThat(compareValues(UNORDERED, "f", -0.0, 0.0)).isEmpty();
    assertThat(compareValues(new Query(STATEMENT, List.of(), "", true), "f", -0.0, 0.0))
        .isPresent();
  }

  @Test
  void comparesColumnTypes() {
    Outcome.Rows expected =
        new Outcome.Rows(List.of(new Outcome.Column("k", "INTEGER")), List.of());
    Outcome.Rows actual = new Outcome.Rows(List.of(new Outcome.Column("k", "BIGINT")), List.of());
    assertThat(compareResults(UNORDERED, expected, actual)).contains(Mismatch.Kind.COLUMNS);
  }

  private static Optional<Mismatch.Kind> compareValues(
      Query query, String name, double expected, double actual) {
    List<Outcome.Column> columns = List.of(new Outcome.Column(name, "DOUBLE"));
    return compareResults(
        query,
        new Outcome.Rows(columns, List.of(List.of(expected))),
        new Outcome.Rows(columns, List.of(List.of(actual))));
  }

  private static Optional<Mismatch.Kind> compareRows(Query query, String expected, String actual) {
    return compareResults(query, parseRows(expected), parseRows(actual));
  }

  private static Optional<Mismatch.Kind> compareResults(
      Query query, Outcome.Rows expected, Outcome.Rows actual) {
    return new ResultComparator(query, expected)
        .findMismatch(actual, () -> parseRows("1a 2b 2c 3d").rows())
        .map(Mismatch::kind);
  }

  /** Each word of {@code text} is a row, and each of its two characters a value. */
  private static Outcome.Rows parseRows(String text) {
    return new Outcome.Rows(
        List.of(new Outcome.Column("k", "VARCHAR"), new Outcome.Column("v", "VARCHAR")),
        Splitter.on(' ')
            .splitToStream(text)
            .map(word -> List.<Object>of(word.charAt(0), word.charAt(1)))
            .toList());
  }
}
