package dev.lockstep.format.filter;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts filters to and from their stored form. */
final class FilterProtos {
  /** The tags and lengths around the values of a comparison. */
  private static final long BYTES_PER_RANGE = 14;

  /** The most levels of AND and OR that {@link Messages} parses, also inside a restore. */
  static final int MAX_ENCODED_DEPTH = 51;

  private FilterProtos() {}

  /** Returns about the size of {@link #toProto}, without building it. */
  static long estimateBytes(Filter filter) {
    return switch (filter) {
      case Filter.Or(ValueList values) ->
          BYTES_PER_RANGE * values.size() + 2L * values.getValueBytes();
      case Filter.Or(var operands) -> sumBytes(operands);
      case Filter.And(var operands) -> sumBytes(operands);
      case Filter.IsNull _ -> BYTES_PER_RANGE;
      case Filter.Range range ->
          BYTES_PER_RANGE + getLength(range.lower()) + getLength(range.upper());
    };
  }

  private static long sumBytes(List<Filter> operands) {
    long byteCount = 0;
    for (Filter operand : operands) {
      byteCount += estimateBytes(operand);
    }
    return byteCount;
  }

  private static int getLength(@Nullable Value bound) {
    return bound == null ? 0 : bound.getLength();
  }

  /** The sequencer stores a predicate without decoding it, so this refuses what no reader could. */
  static SchemaProtos.Filter toProto(Filter filter) {
    return toProto(filter, MAX_ENCODED_DEPTH);
  }

  private static SchemaProtos.Filter toProto(Filter filter, int maxDepth) {
    var proto = SchemaProtos.Filter.newBuilder();
    switch (filter) {
      case Filter.And(var operands) -> proto.setAnd(toProto(operands, maxDepth));
      case Filter.Or(var operands) -> proto.setOr(toProto(operands, maxDepth));
      case Filter.IsNull(int columnId) -> proto.setIsNull(columnId);
      case Filter.Range(
              int columnId,
              var lower,
              boolean lowerInclusive,
              var upper,
              boolean upperInclusive) -> {
        var range = proto.getRangeBuilder().setColumnId(columnId);
        if (lower != null) {
          range.setLower(lower.bytes()).setLowerInclusive(lowerInclusive);
        }
        if (upper != null) {
          range.setUpper(upper.bytes()).setUpperInclusive(upperInclusive);
        }
      }
    }
    return proto.build();
  }

  private static SchemaProtos.Filter.Operands toProto(List<Filter> operands, int maxDepth) {
    if (maxDepth == 0) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "a predicate has more than %d levels of AND and OR".formatted(MAX_ENCODED_DEPTH));
    }
    return SchemaProtos.Filter.Operands.newBuilder()
        .addAllOperands(operands.stream().map(operand -> toProto(operand, maxDepth - 1)).toList())
        .build();
  }

  static Filter fromProto(SchemaProtos.Filter proto) {
    return switch (proto.getKindCase()) {
      case AND ->
          new Filter.And(
              Lists.transform(proto.getAnd().getOperandsList(), FilterProtos::fromProto));
      case OR ->
          new Filter.Or(
              ValueList.packOperands(
                  List.copyOf(
                      Lists.transform(proto.getOr().getOperandsList(), FilterProtos::fromProto))));
      case IS_NULL -> new Filter.IsNull(proto.getIsNull());
      case RANGE -> {
        var range = proto.getRange();
        yield new Filter.Range(
            range.getColumnId(),
            range.hasLower() ? new Value(range.getLower()) : null,
            range.getLowerInclusive(),
            range.hasUpper() ? new Value(range.getUpper()) : null,
            range.getUpperInclusive());
      }
      case KIND_NOT_SET -> throw Messages.createUnknownKindError("Filter");
    };
  }
}
