package dev.lockstep.benchmark.targets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.List;

/**
 * Writes the rows of an operation as a JSON array. At three million rows a second, a general
 * generator takes four of the cores that the cluster shares with the benchmark.
 */
final class JsonRows {
  private static final int BUFFER_LENGTH = 16 << 10;
  private static final int FRACTION_SCALE = 100_000;

  private final StringBuilder text = new StringBuilder();

  private JsonRows() {}

  static void writeRows(Operation operation, OutputStream output) throws IOException {
    List<Column> columns = operation.table().shape().columns();
    String[] prefixes = new String[columns.size()];
    for (int index = 0; index < prefixes.length; index++) {
      prefixes[index] = (index == 0 ? "{\"" : ",\"") + columns.get(index).name() + "\":";
    }
    JsonRows writer = new JsonRows();
    char separator = '[';
    for (Row row : operation.rows()) {
      writer.text.append(separator);
      separator = ',';
      for (int index = 0; index < prefixes.length; index++) {
        writer.text.append(prefixes[index]);
        writer.appendValue(columns.get(index).getValue(row));
      }
      if (writer.text.append('}').length() >= BUFFER_LENGTH) {
        writer.flushText(output);
      }
    }
    writer.text.append(']');
    writer.flushText(output);
  }

  private void flushText(OutputStream output) throws IOException {
    output.write(text.toString().getBytes(UTF_8));
    text.setLength(0);
  }

  private void appendValue(Object value) {
    switch (value) {
      case Long number -> text.append(number.longValue());
      case Integer number -> text.append(number.intValue());
      case Double number -> appendDouble(number);
      case Boolean flag -> text.append(flag.booleanValue());
      case LocalDateTime time -> appendTime(time);
      case BigDecimal decimal -> appendString(decimal.toPlainString());
      case ResultTable.Null _ -> text.append("null");
      default -> appendString(value.toString());
    }
  }

  private void appendString(String value) {
    JsonStringEncoder.getInstance().quoteAsString(value, text.append('"'));
    text.append('"');
  }

  /**
   * The division is correctly rounded, as is a parser, so equality proves that the digits suffice.
   */
  private void appendDouble(double value) {
    int scaled = (int) Math.rint(value * FRACTION_SCALE);
    if (scaled <= 0 || (double) scaled / FRACTION_SCALE != value) {
      text.append(value);
      return;
    }
    text.append(scaled / FRACTION_SCALE);
    appendDigits('.', scaled % FRACTION_SCALE, FRACTION_SCALE);
  }

  private void appendTime(LocalDateTime time) {
    appendDigits('"', time.getYear(), 10_000);
    appendDigits('-', time.getMonthValue(), 100);
    appendDigits('-', time.getDayOfMonth(), 100);
    appendDigits('T', time.getHour(), 100);
    appendDigits(':', time.getMinute(), 100);
    appendDigits(':', time.getSecond(), 100);
    int micros = time.get(ChronoField.MICRO_OF_SECOND);
    if (micros != 0) {
      appendDigits('.', micros, 1_000_000);
    }
    text.append('"');
  }

  /** Appends {@code prefix}, and {@code value} with as many digits as {@code limit} has zeros. */
  private void appendDigits(char prefix, int value, int limit) {
    int prefixIndex = text.length();
    text.append(limit + value).setCharAt(prefixIndex, prefix);
  }
}
