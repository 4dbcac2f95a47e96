package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;

class DebeziumValuesTest extends SinkTestBase {
  private static final long EPOCH_MICROS = 1_799_308_800_123_456L;
  private static final LocalDateTime TIME = LocalDateTime.parse("2027-01-07T08:00:00.123456");

  private static Schema createSchema(Schema.Type type, String name) {
    return SchemaBuilder.type(type).name("io.debezium.time." + name).build();
  }

  @Test
  void addsColumnsForDatesAndTimes() throws Exception {
    dataset = cluster.createDataset("t (id INT)");
    Schema schema =
        SchemaBuilder.struct()
            .field("day", createSchema(Schema.Type.INT32, "Date"))
            .field("iso_day", createSchema(Schema.Type.STRING, "IsoDate"))
            .field("millis", createSchema(Schema.Type.INT64, "Timestamp"))
            .field("micros", createSchema(Schema.Type.INT64, "MicroTimestamp"))
            .field("nanos", createSchema(Schema.Type.INT64, "NanoTimestamp"))
            .field("zoned", createSchema(Schema.Type.STRING, "ZonedTimestamp"))
            .field("time", createSchema(Schema.Type.INT64, "MicroTime"))
            .build();
    topics.addRecord(
        "t",
        null,
        new Struct(schema)
            .put("day", 20_825)
            .put("iso_day", "2027-01-07Z")
            .put("millis", -1L)
            .put("micros", EPOCH_MICROS)
            .put("nanos", EPOCH_MICROS * 1_000)
            .put("zoned", "2027-01-07T09:00:00+01:00")
            .put("time", 3_600_000_001L));

    startWorker("lockstep.add-columns=true").loadAllRecords();

    assertThat(Iterables.getOnlyElement(dataset.queryRows("FROM ds.t")))
        .containsExactly(
            null,
            LocalDate.of(2027, 1, 7),
            LocalDate.of(2027, 1, 7),
            LocalDateTime.parse("1969-12-31T23:59:59.999"),
            TIME,
            TIME,
            Instant.parse("2027-01-07T08:00:00Z"),
            "01:00:00.000001");
  }

  @Test
  void convertsByTheTypeOfAnExistingColumn() throws Exception {
    dataset =
        cluster.createDataset(
            "t (seen TIMESTAMP PRIMARY KEY, raw BIGINT, until TIMESTAMP, amount DECIMAL(9,3))");
    Schema micros = createSchema(Schema.Type.INT64, "MicroTimestamp");
    Schema decimal =
        SchemaBuilder.struct()
            .name("io.debezium.data.VariableScaleDecimal")
            .field("scale", Schema.INT32_SCHEMA)
            .field("value", Schema.BYTES_SCHEMA)
            .build();
    Schema schema =
        SchemaBuilder.struct()
            .field("seen", micros)
            .field("raw", micros)
            .field("until", micros)
            .field("amount", decimal)
            .build();
    topics.addRecord(
        "t",
        null,
        new Struct(schema)
            .put("seen", EPOCH_MICROS)
            .put("raw", EPOCH_MICROS)
            .put("until", 9_223_372_036_825_200_000L)
            .put("amount", new Struct(decimal).put("scale", 2).put("value", new byte[] {-125})));

    startWorker().loadAllRecords();

    assertThat(dataset.queryRows("SELECT seen, raw, until::VARCHAR, amount FROM ds.t"))
        .containsExactly(List.of(TIME, EPOCH_MICROS, "infinity", new BigDecimal("-1.250")));
  }

  @Test
  void refusesTimeBeyondOneDay() throws Exception {
    dataset = cluster.createDataset("t (time VARCHAR)");
    Schema schema =
        SchemaBuilder.struct().field("time", createSchema(Schema.Type.INT32, "Time")).build();
    topics.addRecord("t", null, new Struct(schema).put("time", 90_000_000));
    topics.addRecord("t", null, new Struct(schema).put("time", 86_400_000));
    FakeWorker worker = startWorker(DEAD_LETTER_QUEUE);

    worker.loadAllRecords();

    assertThat(worker.deadLetters).containsOnlyKeys(0L);
    assertThat(dataset.queryColumn("FROM ds.t")).containsExactly("24:00:00");
  }
}
