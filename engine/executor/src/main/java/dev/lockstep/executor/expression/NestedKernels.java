package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.format.schema.ListWriter;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions of {@link NestedValues}. None can fail. Materialized views store their names. */
public final class NestedKernels {
  /** A value from its leaves. */
  static final String PACK = "nested_pack";

  /** The leaf of a value that has a constant index. */
  static final String LEAF = "nested_leaf";

  /** The element at an index that counts from 1, or from -1 at the end. */
  static final String ELEMENT = "nested_element";

  static final String POSITION = "nested_position";
  static final String CONTAINS = "nested_contains";
  static final String EQUALS_ANY = "nested_equals_any";
  static final String LENGTH = "nested_length";

  /** The second list, or if that is NULL, a NULL for each element of the first. */
  static final String ALIGN = "nested_align";

  private static final Map<String, Function<Call, Kernel>> FACTORIES =
      Map.of(
          PACK, _ -> NestedKernels::packLeaves,
          LEAF, call -> createElementKernel(call, 1),
          ELEMENT, call -> createElementKernel(call, 0),
          POSITION, Search::new,
          CONTAINS, NestedKernels::createContainsKernel,
          EQUALS_ANY, NestedKernels::createAnyKernel,
          LENGTH, _ -> NestedKernels::countElements,
          ALIGN, _ -> NestedKernels::alignLists);

  private NestedKernels() {}

  static boolean isDefined(String name) {
    return FACTORIES.containsKey(name);
  }

  static Kernel createKernel(Call call) {
    return requireNonNull(FACTORIES.get(call.name())).apply(call);
  }

  private static void packLeaves(Vector[] inputs, Vector result, int rowCount) {
    List<@Nullable Object> leaves = new ArrayList<>(inputs.length);
    for (int row = 0; row < rowCount; row++) {
      leaves.clear();
      for (Vector input : inputs) {
        leaves.add(input.getValue(row));
      }
      result.setValue(row, NestedValues.packLeaves(leaves));
    }
  }

  /** As in DuckDB, an empty list does not even contain NULL. */
  private static Kernel createContainsKernel(Call call) {
    Search search = new Search(call);
    return (inputs, result, rowCount) -> {
      search.apply(inputs, result, rowCount);
      long[] output = result.getLongs();
      for (int row = 0; row < rowCount; row++) {
        if (!result.isNull(row)) {
          output[row] = Long.signum(output[row]);
        } else if (ByteString.EMPTY.equals(inputs[0].getValue(row))) {
          result.setValue(row, 0L);
        }
      }
    };
  }

  private static Kernel createAnyKernel(Call call) {
    Kernel contains = createContainsKernel(call);
    ListWriter writer = new ListWriter();
    writer.addNull();
    byte[] nullElement = writer.toByteArray();
    return (inputs, result, rowCount) -> {
      contains.apply(inputs, result, rowCount);
      long[] output = result.getLongs();
      for (int row = 0; row < rowCount; row++) {
        if (!(inputs[0].getValue(row) instanceof ByteString list)) {
          result.setValue(row, 0L);
        } else if (output[row] == 0 && new ListReader(list).findElement(nullElement) >= 0) {
          result.setNull(row);
        }
      }
    };
  }

  private static void countElements(Vector[] inputs, Vector result, int rowCount) {
    Object[] lists = inputs[0].getObjects();
    long[] output = result.getLongs();
    for (int row = 0; row < rowCount; row++) {
      output[row] =
          result.isNull(row) ? 0 : new ListReader((ByteString) lists[row]).countElements();
    }
  }

  private static void alignLists(Vector[] inputs, Vector result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (inputs[0].getValue(row) instanceof ByteString keys) {
        Object values = inputs[1].getValue(row);
        if (values == null) {
          ListWriter nulls = new ListWriter();
          IntStream.range(0, new ListReader(keys).countElements()).forEach(_ -> nulls.addNull());
          values = nulls.toByteString();
        }
        result.setValue(row, values);
      }
    }
  }

  private static Kernel createElementKernel(Call call, int indexOffset) {
    ColumnType type = call.type().findColumnType().orElseThrow();
    return (inputs, result, rowCount) -> {
      Object[] lists = inputs[0].getObjects();
      long[] indexes = inputs[1].getLongs();
      for (int row = 0; row < rowCount; row++) {
        if (result.isNull(row)) {
          continue;
        }
        long index = indexes[row] + indexOffset;
        ByteString list = (ByteString) lists[row];
        long skippedCount = index < 0 ? new ListReader(list).countElements() + index : index - 1;
        ListReader reader = new ListReader(list);
        if (skippedCount >= 0 && reader.skipElements(skippedCount)) {
          copyElement(reader, type, result, row);
        } else {
          result.setNull(row);
        }
      }
    };
  }

  /** Copies the current element of {@code list} to a row of {@code target} that is not NULL yet. */
  public static void copyElement(ListReader list, ColumnType type, Vector target, int row) {
    if (list.isNull()) {
      target.setNull(row);
    } else if (target.getLayout() == Layout.DOUBLES) {
      target.getDoubles()[row] = list.getDouble();
    } else if (target.getLayout() == Layout.LONGS && type.kind() != TypeKind.DECIMAL) {
      target.getLongs()[row] = list.getLong();
    } else {
      target.setValue(row, list.getValue(type.kind()));
    }
  }

  /**
   * Finds the position of a value, from 1, or 0. Rows of a dictionary share their objects, so
   * identity finds most repetitions.
   */
  @SuppressWarnings("ReferenceEquality")
  private static final class Search implements Kernel {

    private final boolean isConstant;
    private @Nullable Object list;
    private @Nullable Object value;
    private byte[] encoded = {};

    /** The other zero, if the value is 0.0 or -0.0. */
    private byte @Nullable [] alternative;

    private int position;

    Search(Call call) {
      this.isConstant = call.arguments().getLast() instanceof Expression.Constant;
    }

    @Override
    public void apply(Vector[] inputs, Vector result, int rowCount) {
      Object[] lists = inputs[0].getObjects();
      long[] output = result.getLongs();
      for (int row = 0; row < rowCount; row++) {
        if (result.isNull(row)) {
          continue;
        }
        Object next = isConstant && value != null ? value : requireNonNull(inputs[1].getValue(row));
        if (next != value && !next.equals(value)) {
          value = next;
          list = null;
          encoded = ListWriter.encodeList(List.of(next));
          alternative =
              next instanceof Double number && number == 0
                  ? ListWriter.encodeList(List.of(-number))
                  : null;
        }
        if (lists[row] != list) {
          list = lists[row];
          position = 1 + new ListReader((ByteString) lists[row]).findElement(encoded);
          if (position == 0 && alternative != null) {
            position = 1 + new ListReader((ByteString) lists[row]).findElement(alternative);
          }
        }
        output[row] = position;
      }
    }
  }
}
