package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.copy.CopyEncoder;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.sql.ResultColumn;
import java.time.ZoneId;
import java.util.List;

/** Runs COPY TO STDOUT. */
final class CopySender {
  private static final byte[] NO_BYTES = {};

  private CopySender() {}

  /** Sends each row as one message, and returns their number. */
  static long sendRows(Command.CopyOut copy, Rows rows, ZoneId zone, MessageWriter writer) {
    List<PostgresType> types =
        rows.columns().stream().map(column -> PostgresType.fromEngineName(column.type())).toList();
    CopyEncoder encoder = new CopyEncoder(types, copy.options(), copy.isBinary(), zone);
    writer.sendCopyResponse('H', copy.isBinary(), types.size());
    byte[] header = encoder.encodeHeader(Lists.transform(rows.columns(), ResultColumn::name));
    // Drivers expect the binary header in one message with the first row.
    if (!copy.isBinary()) {
      sendData(writer, header, NO_BYTES);
      header = NO_BYTES;
    }
    long rowCount = 0;
    var firstRow = rows.reader().get();
    if (firstRow != null) {
      sendData(writer, header, encoder.encodeRow(firstRow));
      header = NO_BYTES;
      RowPipeline.RowEncoder rowEncoder =
          (row, output) -> sendData(output, NO_BYTES, encoder.encodeRow(row));
      rowCount = 1 + RowPipeline.sendRows(rows.reader(), Long.MAX_VALUE, rowEncoder, writer);
    }
    sendData(writer, header, encoder.encodeTrailer());
    writer.sendEmptyMessage(Message.COPY_DONE);
    return rowCount;
  }

  private static void sendData(MessageWriter writer, byte[] header, byte[] content) {
    if (header.length + content.length > 0) {
      writer.startMessage(Message.COPY_DATA).putBytes(header).putBytes(content).finishMessage();
    }
  }
}
