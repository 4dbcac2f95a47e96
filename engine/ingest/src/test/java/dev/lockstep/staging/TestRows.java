package dev.lockstep.staging;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Schemas and rows for tests. */
final class TestRows {
  /** Every kind, with each physical form of DECIMAL. */
  static final List<ColumnType> ALL_TYPES =
      Stream.concat(
              TypeKind.SCALARS.stream()
                  .filter(kind -> kind != TypeKind.DECIMAL)
                  .map(ColumnType::of),
              Stream.of(
                  ColumnType.ofDecimal(9, 2),
                  ColumnType.ofDecimal(18, 6),
                  ColumnType.ofDecimal(38, 10)))
          .toList();

  private static final double[] SPECIAL_DOUBLES = {
    Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0.0, -0.0
  };
  private static final String[] TEXT_PIECES = {
    "", "a", "Z", "é", "\uFFFD", "😀", "'", "x".repeat(150)
  };

  private TestRows() {}

  /** Returns a schema of nullable columns {@code n1, n2, ...}, except for those of the key. */
  static TableSchema createSchema(List<ColumnType> types, Integer... primaryKey) {
    List<Integer> key = List.of(primaryKey);
    return TableSchema.create(
        IntStream.rangeClosed(1, types.size())
            .mapToObj(id -> new Column(id, "n" + id, types.get(id - 1), !key.contains(id)))
            .toList(),
        key,
        List.of());
  }

  static RowSource createSource(List<Object[]> rows) {
    return new RowSource() {
      @Override
      public RowReader openReader(TableSchema schema) {
        return new RowReader() {
          private int rowCount;

          @Override
          public Object[] readRow() {
            return rowCount < rows.size() ? rows.get(rowCount++) : null;
          }

          @Override
          public String describePosition() {
            return "row " + rowCount;
          }

          @Override
          public void close() {}
        };
      }

      @Override
      public void updateFingerprint(Hasher hasher) {
        throw new UnsupportedOperationException();
      }
    };
  }

  /** Draws each column from at most {@code distinctCount} values, with its own share of NULLs. */
  static List<Object[]> generateRows(
      List<ColumnType> types, int rowCount, int distinctCount, Random random) {
    List<Object[]> rows = Stream.generate(() -> new Object[types.size()]).limit(rowCount).toList();
    for (int i = 0; i < types.size(); i++) {
      ColumnType type = types.get(i);
      List<Object> values =
          Stream.generate(() -> generateValue(type, random)).limit(distinctCount).toList();
      double nullShare = List.of(0.0, 0.0, 0.3, 0.99, 1.0).get(random.nextInt(5));
      for (Object[] row : rows) {
        row[i] = random.nextDouble() < nullShare ? null : values.get(random.nextInt(distinctCount));
      }
    }
    return rows;
  }

  private static Object generateValue(ColumnType type, Random random) {
    long micros = random.nextLong(-2_000_000_000_000_000L, 8_000_000_000_000_000L);
    double number =
        random.nextInt(4) == 0 ? SPECIAL_DOUBLES[random.nextInt(5)] : random.nextGaussian();
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case SMALLINT -> (short) random.nextInt();
      case INTEGER -> random.nextInt();
      case BIGINT -> random.nextLong() >> random.nextInt(Long.SIZE);
      case FLOAT -> (float) number;
      case DOUBLE -> number;
      case DECIMAL -> {
        BigInteger digits =
            new BigInteger(random.nextInt(130), random).mod(BigInteger.TEN.pow(type.precision()));
        yield new BigDecimal(random.nextBoolean() ? digits : digits.negate(), type.scale());
      }
      case VARCHAR ->
          random
              .ints(2, 0, TEXT_PIECES.length)
              .mapToObj(i -> TEXT_PIECES[i])
              .collect(Collectors.joining());
      case JSON -> "{\"a\":" + random.nextInt() + "}";
      case BLOB -> {
        byte[] bytes = new byte[random.nextInt(50)];
        random.nextBytes(bytes);
        yield bytes;
      }
      case LIST, STRUCT, MAP -> throw new IllegalArgumentException("type=" + type + " is nested");
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case DATE -> Timestamps.toLocalDateTime(micros).toLocalDate();
      case TIMESTAMP -> Timestamps.toLocalDateTime(micros);
      case TIMESTAMPTZ -> Timestamps.toInstant(micros);
    };
  }
}
