package dev.lockstep.input.arrow;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseVariableWidthViewVector;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.BufferLayout.BufferType;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.compression.CompressionUtil;
import org.apache.arrow.vector.compression.NoCompressionCodec;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/**
 * Refuses a batch that holds fewer values than its rows need. Arrow's loader fills such a vector
 * with zeros or NULLs, after which its validation finds nothing wrong.
 */
final class CheckedStreamReader extends ArrowStreamReader {
  CheckedStreamReader(ArrowMessageReader messages, BufferAllocator allocator) {
    super(messages, allocator, CommonsCompressionFactory.INSTANCE);
  }

  @Override
  protected void loadRecordBatch(ArrowRecordBatch batch) {
    List<FieldVector> vectors = new ArrayList<>();
    try {
      getVectorSchemaRoot().getFieldVectors().forEach(vector -> addVectors(vector, vectors));
      checkBuffers(batch, vectors);
    } catch (IOException e) {
      batch.close();
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      batch.close();
      throw e;
    }
    super.loadRecordBatch(batch);
    // The offsets of a list, which may be compressed, decide how many elements it needs.
    for (int index = 0; index < vectors.size(); index++) {
      checkValueCount(
          vectors.get(index), batch.getNodes().get(index), vectors.get(index).getValueCount());
    }
  }

  @Override
  protected void loadDictionary(ArrowDictionaryBatch dictionary) {
    try {
      List<FieldVector> vectors = new ArrayList<>();
      addVectors(lookup(dictionary.getDictionaryId()).getVector(), vectors);
      ArrowRecordBatch batch = dictionary.getDictionary();
      checkBuffers(batch, vectors);
      checkValueCount(vectors.getFirst(), batch.getNodes().getFirst(), batch.getLength());
    } catch (RuntimeException e) {
      dictionary.close();
      throw e;
    }
    super.loadDictionary(dictionary);
  }

  /** Adds {@code vector} and its descendants in the order of a batch's field nodes. */
  private static void addVectors(FieldVector vector, List<FieldVector> vectors) {
    vectors.add(
        vector instanceof ExtensionTypeVector<?> extension
            ? extension.getUnderlyingVector()
            : vector);
    vector.getChildrenFromFields().forEach(child -> addVectors(child, vectors));
  }

  private static void checkValueCount(FieldVector vector, ArrowFieldNode node, int expectedCount) {
    checkState(
        node.getLength() >= expectedCount,
        "field '%s' has %s values instead of %s",
        vector.getName(),
        node.getLength(),
        expectedCount);
  }

  private static void checkBuffers(ArrowRecordBatch batch, List<FieldVector> vectors) {
    Iterator<ArrowBuf> buffers = batch.getBuffers().iterator();
    int viewIndex = 0;
    for (int index = 0; index < vectors.size(); index++) {
      FieldVector vector = vectors.get(index);
      ArrowFieldNode node = batch.getNodes().get(index);
      for (BufferLayout layout :
          TypeLayout.getTypeLayout(vector.getField().getType()).getBufferLayouts()) {
        long byteCount = measureBuffer(batch, buffers.next());
        checkState(
            byteCount * Byte.SIZE
                >= countElements(vector, node, layout, byteCount) * layout.getTypeBitWidth(),
            "field '%s' has a buffer of %s bytes for %s values",
            vector.getName(),
            byteCount,
            node.getLength());
      }
      if (vector instanceof BaseVariableWidthViewVector) {
        Iterators.advance(
            buffers, Math.toIntExact(batch.getVariadicBufferCounts().get(viewIndex++)));
      }
    }
  }

  /** Returns the least number of elements in a buffer of {@code layout}. */
  private static long countElements(
      FieldVector vector, ArrowFieldNode node, BufferLayout layout, long byteCount) {
    long valueCount = node.getLength();
    if (layout.getType() == BufferType.VALIDITY) {
      boolean isUniform = node.getNullCount() == 0 || node.getNullCount() == valueCount;
      return byteCount == 0 && isUniform ? 0 : valueCount;
    }
    if (layout.getType() == BufferType.OFFSET) {
      return valueCount == 0 ? 0 : valueCount + 1;
    }
    // Arrow does not grow the bytes of strings, so its validation compares them with the offsets.
    return vector instanceof VariableWidthFieldVector
            && !(vector instanceof BaseVariableWidthViewVector)
        ? 0
        : valueCount;
  }

  /** Returns the length after decompression, with which a compressed buffer starts. */
  private static long measureBuffer(ArrowRecordBatch batch, ArrowBuf buffer) {
    long length = buffer.readableBytes();
    if (length == 0
        || batch.getBodyCompression().getCodec() == NoCompressionCodec.COMPRESSION_TYPE) {
      return length;
    }
    long declaredLength = buffer.getLong(0);
    return declaredLength == CompressionUtil.NO_COMPRESSION_LENGTH
        ? length - CompressionUtil.SIZE_OF_UNCOMPRESSED_LENGTH
        : declaredLength;
  }
}
