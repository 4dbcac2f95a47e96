package dev.lockstep.parquet.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

class ParquetFieldTest {
  @Test
  void acceptsTheMapAnnotationsOfHiveAndImpala() {
    List<SchemaElement> elements =
        List.of(
            new SchemaElement("m")
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setConverted_type(ConvertedType.MAP)
                .setNum_children(1),
            new SchemaElement("map")
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setConverted_type(ConvertedType.MAP_KEY_VALUE)
                .setNum_children(2),
            new SchemaElement("key")
                .setRepetition_type(FieldRepetitionType.REQUIRED)
                .setType(Type.INT32),
            new SchemaElement("value")
                .setRepetition_type(FieldRepetitionType.OPTIONAL)
                .setType(Type.INT32));
    List<ParquetColumn> columns = new ArrayList<>();

    ParquetField field =
        new ParquetField.Parser(elements.iterator(), Map.of(), columns).parseField("", 1, 0, 0);

    assertThat(field.isMap()).isTrue();
    assertThat(columns).extracting(ParquetColumn::getMaxDefinitionLevel).containsExactly(2, 3);
  }
}
