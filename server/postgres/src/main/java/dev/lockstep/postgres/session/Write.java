package dev.lockstep.postgres.session;

import com.google.common.hash.Hasher;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.sql.SqlStatements;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One statement that writes.
 *
 * @param contentHasher hashes what the client has sent, and nothing that depends on a schema
 * @param sessionInputs the settings that its meaning depends on; complete once it has executed
 * @param executor applies {@code operation}, and returns the row count
 */
record Write(
    Operation operation,
    Consumer<Hasher> contentHasher,
    Set<SessionInput> sessionInputs,
    Function<Transaction, OptionalLong> executor) {
  boolean managesBranch() {
    return operation instanceof Operation.Sql sql
        && SqlStatements.classify(sql.sql()).managesBranch();
  }
}
