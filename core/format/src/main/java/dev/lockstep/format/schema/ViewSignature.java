package dev.lockstep.format.schema;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.List;
import java.util.Optional;

/**
 * The columns for which the text of a view was written. The binder refuses the view wherever other
 * columns would give that text another meaning.
 *
 * @param hasFixedTypes whether the text is right only for these types, as a translation is
 */
public record ViewSignature(List<Source> sources, boolean hasFixedTypes) {
  public ViewSignature {
    sources = List.copyOf(sources);
  }

  /** How a view finds the columns of a source. */
  public enum Usage {
    /** Only by their names. */
    NAMES,
    /** Also by a star or as a whole row, which follow the source. */
    STAR,
    /** Also by their positions, which a change at the end of the source does not affect. */
    LEADING_POSITIONS,
    /** Also by positions that follow those of the source. */
    ALL_POSITIONS
  }

  /** A column, with its normalized name and the SQL spelling of its type. */
  public record Field(String name, String type) {}

  /**
   * A table or view that the text names.
   *
   * @param columns with {@link Usage#NAMES}, only those whose names occur in the text
   * @param columnIds the ids of {@code columns} in the table {@code tableId}, if the view reads
   *     that by position; otherwise empty
   */
  public record Source(
      TableName name, List<Field> columns, Usage usage, long tableId, List<Integer> columnIds) {
    public Source {
      columns = List.copyOf(columns);
      columnIds = List.copyOf(columnIds);
    }
  }

  public Optional<Source> findSource(TableName name) {
    return sources.stream().filter(source -> source.name().equals(name)).findFirst();
  }

  public SchemaProtos.ViewSignature toProto() {
    var proto = SchemaProtos.ViewSignature.newBuilder().setHasFixedTypes(hasFixedTypes);
    for (Source source : sources) {
      proto
          .addSourcesBuilder()
          .setName(source.name().toProto())
          .addAllColumnNames(Lists.transform(source.columns(), Field::name))
          .addAllColumnTypes(Lists.transform(source.columns(), Field::type))
          .setTableId(source.tableId())
          .addAllColumnIds(source.columnIds())
          .setUsage(SchemaProtos.ViewSignature.Usage.valueOf(source.usage().name()));
    }
    return proto.build();
  }

  public static ViewSignature fromProto(SchemaProtos.ViewSignature proto) {
    return new ViewSignature(
        Lists.transform(proto.getSourcesList(), ViewSignature::decodeSource),
        proto.getHasFixedTypes());
  }

  private static Source decodeSource(SchemaProtos.ViewSignature.Source proto) {
    return new Source(
        TableName.fromProto(proto.getName()),
        Streams.zip(
                proto.getColumnNamesList().stream(),
                proto.getColumnTypesList().stream(),
                Field::new)
            .toList(),
        Usage.valueOf(proto.getUsage().name()),
        proto.getTableId(),
        proto.getColumnIdsList());
  }
}
