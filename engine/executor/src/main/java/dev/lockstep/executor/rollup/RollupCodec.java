package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Interval;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.RollupProtos;
import dev.lockstep.format.schema.ColumnType;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** The stored form of a {@link RollupDefinition}. */
final class RollupCodec {
  private RollupCodec() {}

  static ByteString encodeDefinition(RollupDefinition definition) {
    var proto =
        RollupProtos.RollupDefinition.newBuilder()
            .addAllConjuncts(Lists.transform(definition.conjuncts, RollupCodec::encodeExpression));
    definition.dimensionsById.forEach(
        (id, dimension) ->
            proto
                .addDimensionsBuilder()
                .setColumnId(id)
                .setExpression(encodeExpression(dimension.expression()))
                .setStepMicros(dimension.stepMicros()));
    definition.measuresById.forEach(
        (id, measure) -> {
          var builder =
              proto
                  .addMeasuresBuilder()
                  .setColumnId(id)
                  .setCall(
                      encodeExpression(
                          new Call(measure.function(), measure.arguments(), measure.type())));
          if (measure.filter() != null) {
            builder.setFilter(encodeExpression(measure.filter()));
          }
        });
    return proto.build().toByteString();
  }

  static RollupDefinition decodeDefinition(ByteString bytes) {
    var proto = Messages.parse(RollupProtos.RollupDefinition.parser(), bytes);
    Map<Integer, Dimension> dimensionsById = new LinkedHashMap<>();
    for (var dimension : proto.getDimensionsList()) {
      dimensionsById.put(
          dimension.getColumnId(),
          new Dimension(decodeExpression(dimension.getExpression()), dimension.getStepMicros()));
    }
    Map<Integer, Measure> measuresById = new LinkedHashMap<>();
    for (var measure : proto.getMeasuresList()) {
      Call call = (Call) decodeExpression(measure.getCall());
      measuresById.put(
          measure.getColumnId(),
          new Measure(
              call.name(),
              call.arguments(),
              call.type(),
              measure.hasFilter() ? decodeExpression(measure.getFilter()) : null));
    }
    return new RollupDefinition(
        Lists.transform(proto.getConjunctsList(), RollupCodec::decodeExpression),
        dimensionsById,
        measuresById);
  }

  private static RollupProtos.Expression encodeExpression(Expression expression) {
    ColumnType nested = expression.type().nested();
    checkSupported(nested == null || !nested.unwrapLists().isNested(), "whole struct or map");
    ValueType type = nested == null ? expression.type() : ValueType.of(nested.unwrapLists());
    var proto =
        RollupProtos.Expression.newBuilder()
            .setTypeName(type.kind().name())
            .setListDepth(nested == null ? 0 : nested.getListDepth())
            .setPrecision(type.precision())
            .setScale(type.scale());
    switch (expression) {
      case ColumnRef column -> proto.setColumnId(TableRows.getColumnId(column));
      case Call call ->
          proto
              .setFunction(call.name())
              .addAllArguments(Lists.transform(call.arguments(), RollupCodec::encodeExpression));
      case Constant constant -> encodeValue(constant, proto);
      case Expression.Parameter _ -> throw new UnsupportedPlanException("parameter");
    }
    return proto.build();
  }

  private static void encodeValue(Constant constant, RollupProtos.Expression.Builder proto) {
    switch (constant.value()) {
      case null -> {}
      case Long value -> proto.setLongValue(value);
      case Double value -> proto.setDoubleValue(value);
      case String value -> proto.setTextValue(value);
      case BigInteger value -> proto.setWideValue(ByteString.copyFrom(value.toByteArray()));
      case UUID value -> proto.setUuidValue(value.toString());
      case Interval(int months, int days, long micros) ->
          proto.getIntervalValueBuilder().setMonths(months).setDays(days).setMicros(micros);
      default -> throw new UnsupportedPlanException("constant of type " + constant.type());
    }
  }

  private static Expression decodeExpression(RollupProtos.Expression proto) {
    ValueType type =
        new ValueType(
            ValueType.Kind.valueOf(proto.getTypeName()), proto.getPrecision(), proto.getScale());
    for (int depth = 0; depth < proto.getListDepth(); depth++) {
      type = ValueType.of(ColumnType.ofList(type.findColumnType().orElseThrow()));
    }
    return switch (proto.getKindCase()) {
      case COLUMN_ID -> new ColumnRef(-proto.getColumnId(), type);
      case FUNCTION ->
          new Call(
              proto.getFunction(),
              Lists.transform(proto.getArgumentsList(), RollupCodec::decodeExpression),
              type);
      case LONG_VALUE -> new Constant(proto.getLongValue(), type);
      case DOUBLE_VALUE -> new Constant(proto.getDoubleValue(), type);
      case TEXT_VALUE -> new Constant(proto.getTextValue(), type);
      case WIDE_VALUE -> new Constant(new BigInteger(proto.getWideValue().toByteArray()), type);
      case UUID_VALUE -> new Constant(UUID.fromString(proto.getUuidValue()), type);
      case INTERVAL_VALUE -> {
        var interval = proto.getIntervalValue();
        yield new Constant(
            new Interval(
                Math.toIntExact(interval.getMonths()),
                Math.toIntExact(interval.getDays()),
                interval.getMicros()),
            type);
      }
      case KIND_NOT_SET -> new Constant(null, type);
    };
  }
}
