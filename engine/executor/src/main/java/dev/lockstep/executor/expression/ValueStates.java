package dev.lockstep.executor.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.List;
import java.util.UUID;

/**
 * The 64-bit code by which a sketch or a variance receives a value, and the state of a group of one
 * row, which is that code. Stored sketches hold codes, so they must never change.
 */
public final class ValueStates {
  /** The type of every state. */
  public static final ValueType TYPE = ValueType.of(Kind.BLOB);

  static final String FUNCTION = "value_state";

  private static final HashFunction HASH = Hashing.murmur3_128();

  private ValueStates() {}

  /** Returns whether equal values of {@code type} have equal codes. */
  public static boolean supportsType(ValueType type) {
    return type.kind() != Kind.INTERVAL && type.kind() != Kind.BIGNUM;
  }

  /** Returns whether the codes of {@code type} are ordered as its values are, and decodable. */
  public static boolean isOrdered(ValueType type) {
    return type.getLayout() != Layout.OBJECTS && !type.isWide();
  }

  public static Expression createState(Expression value) {
    return new Call(FUNCTION, List.of(value), TYPE);
  }

  static Kernel createKernel() {
    return Kernel.mapRows(
        values -> UnsafeByteOperations.unsafeWrap(Longs.toByteArray(encodeValue(values[0]))));
  }

  /** Every state of several rows has another length. */
  public static boolean hasOneValue(ByteString state) {
    return state.size() == Long.BYTES;
  }

  public static long readCode(ByteString state) {
    return state.asReadOnlyByteBuffer().getLong();
  }

  /** Returns the code of a {@code row} that is not NULL. */
  public static long encodeValue(Vector values, int row) {
    return switch (values.getLayout()) {
      case LONGS -> values.getLongs()[row];
      case DOUBLES -> encodeDouble(values.getDoubles()[row]);
      case OBJECTS -> encodeValue(values.getObjects()[row]);
    };
  }

  private static long encodeValue(Object value) {
    return switch (value) {
      case Long number -> number;
      case Double number -> encodeDouble(number);
      case BigInteger number ->
          number.bitLength() < Long.SIZE
              ? number.longValue()
              : HASH.hashBytes(number.toByteArray()).asLong();
      case String text -> HASH.hashString(text, UTF_8).asLong();
      case ByteString bytes -> HASH.hashBytes(bytes.asReadOnlyByteBuffer()).asLong();
      case UUID uuid ->
          HASH.newHasher()
              .putLong(uuid.getMostSignificantBits())
              .putLong(uuid.getLeastSignificantBits())
              .hash()
              .asLong();
      default ->
          throw new UnsupportedPlanException("sketch of " + value.getClass().getSimpleName());
    };
  }

  /** Adding 0.0 turns -0.0 into 0.0. */
  private static long encodeDouble(double value) {
    return toggleMagnitude(Double.doubleToLongBits(value + 0.0));
  }

  public static double decodeDouble(long code) {
    return Double.longBitsToDouble(toggleMagnitude(code));
  }

  private static long toggleMagnitude(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
