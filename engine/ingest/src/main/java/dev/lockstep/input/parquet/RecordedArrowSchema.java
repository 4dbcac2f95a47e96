package dev.lockstep.input.parquet;

import dev.lockstep.parquet.metadata.ParquetFooter;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;

/** The Arrow schema that pyarrow and polars record in a Parquet footer. */
public final class RecordedArrowSchema {
  /** The continuation marker and the length of an IPC message. */
  private static final int MESSAGE_PREFIX_BYTES = 8;

  private RecordedArrowSchema() {}

  /**
   * Returns no fields if the file records none. FlatBuffers validates nothing, so with a malformed
   * schema this call or the use of a field can throw any {@link RuntimeException}.
   */
  public static Stream<Field> listFields(ParquetFooter footer) {
    Optional<String> encoded = footer.findProperty("ARROW:schema");
    if (encoded.isEmpty()) {
      return Stream.of();
    }
    ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encoded.get()));
    Schema schema = new Schema();
    Message.getRootAsMessage(message.position(MESSAGE_PREFIX_BYTES)).header(schema);
    return IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields);
  }
}
