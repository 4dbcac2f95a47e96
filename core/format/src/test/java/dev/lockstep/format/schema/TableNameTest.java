package dev.lockstep.format.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TableNameTest {
  @Test
  void parsesWhatItPrints() {
    TableName name = new TableName("my.fleet", "say \"hi\" there");
    assertThat(TableName.parse(name.toString())).isEqualTo(name);
    assertThat(TableName.parse("Fleet.EVENTS"))
        .isEqualTo(new TableName("fleet", "events"))
        .hasSameHashCodeAs(new TableName("fleet", "events"));
  }

  @Test
  void refusesAmbiguousName() {
    for (String text : List.of("events", "a.b.c", ".events", "\"a.b")) {
      assertThatThrownBy(() -> TableName.parse(text)).hasMessageContaining("dataset.table");
    }
  }
}
