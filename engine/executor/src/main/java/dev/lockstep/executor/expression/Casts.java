package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** CAST and TRY_CAST. The time zone is UTC. */
final class Casts {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final long MAX_EXACT_FLOAT = 1L << 24;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private Casts() {}

  static void register(Functions functions) {
    functions.add("cast try_cast", Casts::createKernel);
  }

  /** Returns whether every vector of {@code source} is already its own cast to {@code target}. */
  static boolean keepsRepresentation(ValueType source, ValueType target) {
    if (source.isNested() || target.isNested()) {
      return source.nested() != null
          && target.nested() != null
          && source.nested().canWidenTo(target.nested());
    }
    if (source.isExact() && target.isExact()) {
      return source.scale() == target.scale()
          && (source.isWide()
              ? source.kind() == Kind.DECIMAL && target.precision() >= source.precision()
              : target.getMaxLong() >= source.getMaxLong());
    }
    return source.equals(target)
        || (source.isTimestamp() && target.isTimestamp())
        || (source.kind() == Kind.FLOAT && target.kind() == Kind.DOUBLE)
        || (source.kind() == Kind.JSON && target.kind() == Kind.VARCHAR);
  }

  static boolean isTotal(ValueType source, ValueType target) {
    return keepsRepresentation(source, target)
        || (source.isExact() && !source.isWide() && target.kind() == Kind.DOUBLE);
  }

  /** Returns the function of a cast whose source is VARCHAR. */
  static Function<String, @Nullable Object> createTextCast(Call call) {
    Function<String, Object> parser = TextParsers.getParser(call.type());
    boolean skipsWords = call.name().equals("try_cast") && call.type().isExact();
    return text -> skipsWords && isWord(text) ? null : parser.apply(text);
  }

  private static Kernel createKernel(Call call) {
    ValueType source = call.getArgumentType(0);
    ValueType target = call.type();
    if (keepsRepresentation(source, target)
        || (call.arguments().getFirst() instanceof Call inner && inner.name().equals("error"))) {
      return Kernel.mapRows(values -> values[0]);
    }
    if (source.kind() == Kind.JSON
        && target.isExact()
        && target.kind() != Kind.DECIMAL
        && !target.isWide()) {
      Function<String, Object> parser = TextParsers.getParser(target);
      return MemoizingKernel.create(
          call, values -> values[0].equals("null") ? null : parser.apply((String) values[0]));
    }
    if (source.kind() == Kind.VARCHAR) {
      Function<String, @Nullable Object> textCast = createTextCast(call);
      return MemoizingKernel.create(call, values -> textCast.apply((String) values[0]));
    }
    if (target.kind() == Kind.VARCHAR) {
      Function<Object, String> formatter = TextFormats.getFormatter(source);
      return Kernel.mapRows(values -> formatter.apply(values[0]));
    }
    if (source.kind() == Kind.DATE && target.isTimestamp()) {
      return Kernel.mapLongs(EpochTimes::toMicros);
    }
    if (source.isTimestamp() && target.kind() == Kind.DATE) {
      return Kernel.mapLongs(EpochTimes::toEpochDay);
    }
    boolean isExactSource = source.isExact() || source.kind() == Kind.BOOLEAN;
    call.checkSignature(isExactSource || source.isFloating());
    if (target.kind() == Kind.BOOLEAN) {
      return Kernel.mapRows(values -> ((Number) values[0]).doubleValue() == 0 ? 0L : 1L);
    }
    if (target.isExact()) {
      return isExactSource
          ? MathFunctions.createRescale(source, target, RoundingMode.HALF_UP)
          : createFloatingToExact(call);
    }
    call.checkSignature(target.isFloating());
    return isExactSource ? createExactToFloating(call) : Kernel.mapDoubles(Casts::narrowToFloat);
  }

  /** Returns whether {@code text} is certainly no number. */
  private static boolean isWord(String text) {
    return DIGIT.matchesNoneOf(text) && (text.isEmpty() || Character.isLetter(text.charAt(0)));
  }

  private static double narrowToFloat(double value) {
    checkSupported(
        !Double.isFinite(value) || Math.abs(value) <= Float.MAX_VALUE, "overflow of FLOAT");
    return (float) value;
  }

  private static Kernel createExactToFloating(Call call) {
    ValueType source = call.getArgumentType(0);
    call.checkSignature(source.scale() <= MathFunctions.MAX_EXACT_EXPONENT);
    double divisor = Math.pow(10, source.scale());
    if (call.type().kind() == Kind.FLOAT) {
      return Kernel.mapRows(
          values -> {
            long unscaled = ValueType.toBigInteger(values[0]).longValueExact();
            checkSupported(
                Math.absExact(unscaled) <= MAX_EXACT_FLOAT
                    || (source.scale() == 0 && !source.isWide()),
                "inexact cast to FLOAT");
            return (double) ((float) unscaled / (float) divisor);
          });
    }
    return (inputs, result, rowCount) -> {
      Vector input = inputs[0];
      double[] output = result.getDoubles();
      for (int i = 0; i < rowCount; i++) {
        long unscaled = input.getLayout() == Layout.LONGS ? input.getLongs()[i] : Long.MAX_VALUE;
        if (unscaled > -MAX_EXACT_DOUBLE && unscaled < MAX_EXACT_DOUBLE) {
          output[i] = unscaled / divisor;
        } else if (!result.isNull(i)) {
          output[i] =
              convertLargeValue(ValueType.toBigInteger(requireNonNull(input.getValue(i))), source);
        }
      }
    };
  }

  /** DuckDB rounds a fraction correctly, and a 128-bit integer by its halves. */
  private static double convertLargeValue(BigInteger value, ValueType source) {
    if (source.scale() > 0 || !source.isWide()) {
      return new BigDecimal(value, source.scale()).doubleValue();
    }
    BigInteger upper = value.shiftRight(Long.SIZE);
    return upper.longValue() == -1
        ? -value.not().doubleValue() - 1
        : value.subtract(upper.shiftLeft(Long.SIZE)).doubleValue() + upper.doubleValue() * 0x1p64;
  }

  private static Kernel createFloatingToExact(Call call) {
    ValueType target = call.type();
    boolean isDecimal = target.kind() == Kind.DECIMAL;
    call.checkSignature(
        target.scale() <= MathFunctions.MAX_EXACT_EXPONENT
            && !(isDecimal && call.getArgumentType(0).kind() == Kind.FLOAT));
    double factor = Math.pow(10, target.scale());
    long limit = Math.min(target.getMaxLong(), MAX_EXACT_DOUBLE);
    return (inputs, result, rowCount) -> {
      double[] values = inputs[0].getDoubles();
      long[] output = result.getLongs();
      for (int i = 0; i < rowCount; i++) {
        double rounded =
            isDecimal ? MathFunctions.roundDouble(values[i] * factor) : Math.rint(values[i]);
        checkSupported(
            Math.abs(rounded) <= limit || result.isNull(i), "cast of a large floating-point value");
        output[i] = (long) rounded;
      }
    };
  }
}
