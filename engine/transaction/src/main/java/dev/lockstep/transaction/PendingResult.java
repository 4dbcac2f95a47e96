package dev.lockstep.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.RowPredicate.TransientSql;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The changes of one pending operation, the reads and clone sources so far, and the value of {@code
 * now()}.
 *
 * <p>It is encoded as a change set, which omits each {@link TransientSql}. Without these, rows that
 * were not read would conflict, so the message holds them in base64, in order, after the time. The
 * ids of the clone sources come last.
 */
record PendingResult(
    List<Change> changes, ReadSet readSet, List<Long> cloneSourceIds, Instant now) {
  ByteString toBytes() {
    StringBuilder message = new StringBuilder(now.toString());
    for (TableRead read : readSet.reads()) {
      for (RowPredicate predicate : read.predicates()) {
        if (predicate.residual() instanceof TransientSql(String sql)) {
          message.append(' ').append(BaseEncoding.base64().encode(sql.getBytes(UTF_8)));
        }
      }
    }
    cloneSourceIds.forEach(id -> message.append(' ').append(id));
    return new ChangeSet(changes, readSet, message.toString()).toBytes();
  }

  static PendingResult fromBytes(ByteString bytes) {
    ChangeSet stored = ChangeSet.fromBytes(bytes);
    Iterator<String> fields = Splitter.on(' ').split(stored.message()).iterator();
    Instant now = Instant.parse(fields.next());
    List<TableRead> reads = new ArrayList<>();
    for (TableRead read : stored.readSet().reads()) {
      List<RowPredicate> predicates = new ArrayList<>();
      for (RowPredicate predicate : read.predicates()) {
        predicates.add(
            predicate.residual() instanceof TransientSql
                ? new RowPredicate(
                    predicate.filter(), predicate.columnTypes(), decodeSql(fields.next()))
                : predicate);
      }
      reads.add(new TableRead(read.target(), predicates, read.readsWrittenKeys()));
    }
    return new PendingResult(
        stored.changes(),
        new ReadSet(stored.readSet().baseVersion(), reads, stored.readSet().definitions()),
        Streams.stream(fields).map(Long::valueOf).toList(),
        now);
  }

  private static TransientSql decodeSql(String field) {
    return new TransientSql(new String(BaseEncoding.base64().decode(field), UTF_8));
  }
}
