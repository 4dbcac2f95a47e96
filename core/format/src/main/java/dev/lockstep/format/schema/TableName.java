package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of a table or view. Equality follows {@link Identifiers#normalize}. */
public record TableName(String dataset, String name) {
  private static final String PART = "(?:\"((?:[^\"]|\"\")++)\"|([^\".]++))";
  private static final Pattern QUALIFIED_NAME = Pattern.compile(PART + "\\." + PART);

  public TableName {
    checkArgument(
        !dataset.isEmpty() && !name.isEmpty(), "empty table name: '%s.%s'", dataset, name);
  }

  /** Parses {@code dataset.table}. A part that contains a dot or a quote is double-quoted. */
  public static TableName parse(String text) {
    Matcher matcher = QUALIFIED_NAME.matcher(text);
    if (!matcher.matches()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table name '%s' is not of the form dataset.table; double-quote a part that contains a dot"
              .formatted(text));
    }
    return new TableName(getPart(matcher, 1), getPart(matcher, 3));
  }

  private static String getPart(Matcher matcher, int quotedGroup) {
    String quoted = matcher.group(quotedGroup);
    return quoted == null
        ? requireNonNull(matcher.group(quotedGroup + 1))
        : quoted.replace("\"\"", "\"");
  }

  public String toSql() {
    return Identifiers.quote(dataset) + "." + Identifiers.quote(name);
  }

  /** Returns the form that {@link #parse} reads. */
  @Override
  public String toString() {
    return formatPart(dataset) + "." + formatPart(name);
  }

  private static String formatPart(String part) {
    return part.contains(".") || part.contains("\"") ? Identifiers.quote(part) : part;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableName that
        && Ascii.equalsIgnoreCase(dataset, that.dataset)
        && Ascii.equalsIgnoreCase(name, that.name);
  }

  @Override
  public int hashCode() {
    return 31 * Identifiers.normalize(dataset).hashCode() + Identifiers.normalize(name).hashCode();
  }

  public SchemaProtos.TableName toProto() {
    return SchemaProtos.TableName.newBuilder().setDataset(dataset).setName(name).build();
  }

  public static TableName fromProto(SchemaProtos.TableName proto) {
    return new TableName(proto.getDataset(), proto.getName());
  }
}
