package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.createEntry;
import static dev.lockstep.catalogserver.Fixtures.readText;
import static dev.lockstep.catalogserver.Fixtures.toBytes;
import static dev.lockstep.catalogserver.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Operation.Check;
import dev.lockstep.catalog.Operation.Create;
import dev.lockstep.catalog.Operation.CreateEphemeral;
import dev.lockstep.catalog.Operation.Delete;
import dev.lockstep.catalog.Operation.Update;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.catalog.TransactionResult.Reason;
import dev.lockstep.catalog.TransactionResult.Rejected;
import dev.lockstep.catalog.TransactionResult.Unknown;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link Catalog} must do. */
abstract class CatalogContractTest {
  Catalog catalog;
  Catalog otherClient;

  /** Opens a new session on a catalog that is empty at the start of each test. */
  abstract Catalog openClient();

  abstract void expireSession(Catalog client, String ephemeralPath);

  @BeforeEach
  void openClients() {
    catalog = openClient();
    otherClient = openClient();
  }

  @AfterEach
  void closeClients() {
    catalog.close();
    otherClient.close();
  }

  @Test
  void readsWhatAnotherClientCreated() {
    assertThat(otherClient.read("/a/b/c")).isEmpty();
    Revision revision = createEntry(catalog, "/a/b/c", "one");

    Entry expected = new Entry("/a/b/c", toBytes("one"), revision);
    assertThat(otherClient.read("/a/b/c")).contains(expected);
    assertThat(otherClient.readStale("/a/b/c")).contains(expected);
    assertThat(otherClient.read("/a/b")).isEmpty();
  }

  @Test
  void rejectsEachFailedConditionWithItsIndexAndAppliesNothing() {
    Revision stale = createEntry(catalog, "/root", "one");
    catalog.transact(new Update("/root", stale, toBytes("two")));

    assertRejected(new Create("/root", toBytes("x")), Reason.ALREADY_EXISTS);
    assertRejected(new CreateEphemeral("/root", toBytes("x")), Reason.ALREADY_EXISTS);
    assertRejected(new Update("/root", stale, toBytes("x")), Reason.REVISION_MISMATCH);
    assertRejected(new Delete("/root", stale), Reason.REVISION_MISMATCH);
    assertRejected(new Check("/root", stale), Reason.REVISION_MISMATCH);
    assertRejected(new Check("/root", new Revision(-1)), Reason.REVISION_MISMATCH);
    assertRejected(new Update("/missing/x", stale, toBytes("x")), Reason.NOT_FOUND);
    assertRejected(new Delete("/missing/x", stale), Reason.NOT_FOUND);
    assertRejected(new Check("/missing/x", stale), Reason.NOT_FOUND);
    assertThat(readText(catalog, "/root")).isEqualTo("two");
  }

  @Test
  void appliesAllOperationsTogether() {
    Revision epoch = createEntry(catalog, "/epoch", "1");
    Revision root = createEntry(catalog, "/root", "1");
    Revision intent = createEntry(catalog, "/intents/k", "open");

    Applied applied =
        (Applied)
            catalog.transact(
                new Check("/epoch", epoch),
                new Update("/root", root, toBytes("2")),
                new Delete("/intents/k", intent));

    assertThat(applied.revisions()).containsOnlyKeys("/root");
    assertThat(otherClient.read("/root"))
        .contains(new Entry("/root", toBytes("2"), applied.getRevision("/root")));
    assertThat(otherClient.list("/intents")).isEmpty();
  }

  @Test
  void rejectsRevisionOfDeletedAndRecreatedEntry() {
    Revision first = createEntry(catalog, "/intents/k", "same");
    catalog.transact(new Delete("/intents/k", first), new Create("/intents/k", toBytes("same")));

    assertRejected(new Delete("/intents/k", first), Reason.REVISION_MISMATCH);
  }

  @Test
  void rejectsRevisionOfAnotherPath() {
    createEntry(catalog, "/a", "x");

    assertRejected(new Check("/a", createEntry(catalog, "/b", "x")), Reason.REVISION_MISMATCH);
  }

  @Test
  void listsOnlyDirectEntriesWithAnyName() {
    List<String> names = List.of("\0", " +%41", ".", "..", "a", "a.d", "zookeeper", "é😀");
    names.forEach(name -> createEntry(catalog, "/d/" + name, name));
    createEntry(catalog, "/d/a/nested", "x");
    createEntry(catalog, "/d/sub/nested", "x");
    createEntry(catalog, "/d2", "x");

    assertThat(otherClient.list("/d")).isEqualTo(names);
    assertThat(otherClient.listEntries("/d"))
        .extracting(entry -> entry.value().toStringUtf8())
        .isEqualTo(names);
    assertThat(otherClient.listEntriesStale("/d")).extracting(Entry::getName).isEqualTo(names);
  }

  @Test
  void refusesMalformedPaths() {
    for (String path : List.of("", "/", "a", "/a/", "/a//b", "/\uD800", "/" + "a".repeat(2048))) {
      assertThatIllegalArgumentException().isThrownBy(() -> catalog.read(path));
      assertThatIllegalArgumentException().isThrownBy(() -> createEntry(catalog, path, "x"));
    }
  }

  @Test
  void acceptsTransactionsUpToTheLimitAndRefusesLargerOnes() {
    int valueBytes =
        Catalog.MAX_TRANSACTION_BYTES - new Create("/big", ByteString.EMPTY).getSizeBytes();
    ByteString tooLarge = ByteString.copyFrom(new byte[valueBytes + 1]);

    assertThatThrownBy(() -> catalog.transact(new Create("/big", tooLarge)))
        .hasMessageContaining("MAX_TRANSACTION_BYTES");
    assertThat(catalog.transact(new Create("/big", tooLarge.substring(1))))
        .isInstanceOf(Applied.class);
  }

  @Test
  void acceptsTheLargestNumberOfOperations() {
    List<Operation> creates = new ArrayList<>();
    for (int index = 1000; index < 2900; index++) {
      creates.add(new CreateEphemeral("/m/" + index, ByteString.EMPTY));
    }
    Applied created = (Applied) catalog.transact(creates);
    List<Operation> updates = new ArrayList<>();
    created
        .revisions()
        .forEach((path, revision) -> updates.add(new Update(path, revision, toBytes("x"))));

    assertThat(catalog.transact(updates)).isInstanceOf(Applied.class);
    assertThat(catalog.listEntries("/m")).hasSize(creates.size());
  }

  @Test
  void losesNoIncrementUnderContention() {
    createEntry(catalog, "/counter", "0");

    Futures.mapConcurrently(
        IntStream.range(0, 40).boxed().toList(),
        index -> incrementCounter(index % 2 == 0 ? catalog : otherClient),
        Futures.VIRTUAL_THREADS);

    assertThat(readText(catalog, "/counter")).isEqualTo("40");
  }

  @Test
  void deletesEphemeralEntriesWithTheSessionThatLastWroteThem() {
    Applied created =
        (Applied)
            catalog.transact(
                new CreateEphemeral("/members/a", toBytes("1")),
                new CreateEphemeral("/members/b", toBytes("1")));
    otherClient.transact(new Update("/members/b", created.getRevision("/members/b"), toBytes("2")));

    catalog.close();

    waitUntil(() -> otherClient.list("/members").equals(List.of("b")));
  }

  @Test
  void replacesExpiredSessionAndKeepsWatches() {
    Semaphore replacements = new Semaphore(0);
    catalog.watchSession(replacements::release);
    AtomicReference<List<String>> observedNames = observeNames("/members");
    catalog.transact(new CreateEphemeral("/members/a", toBytes("1")));

    expireSession(catalog, "/members/a");

    waitUntil(replacements::tryAcquire);
    assertThat(catalog.list("/members")).isEmpty();
    assertThat(catalog.transact(new CreateEphemeral("/members/b", toBytes("2"))))
        .isInstanceOf(Applied.class);
    waitUntil(() -> observedNames.get().equals(List.of("b")));
  }

  @Test
  void notifiesWatchesOfEntriesAndDirectories() {
    AtomicReference<List<String>> observedNames = observeNames("/d");
    AtomicReference<String> observedValue = new AtomicReference<>("");
    Revision revision = createEntry(otherClient, "/root", "1");
    catalog.watch("/root", () -> observedValue.set(readText(catalog, "/root")));
    catalog.watch("/root", () -> {}).close();
    catalog.read("/root");

    otherClient.transact(
        new Update("/root", revision, toBytes("2")), new Create("/d/x", toBytes("")));

    waitUntil(() -> observedValue.get().equals("2") && observedNames.get().equals(List.of("x")));
  }

  @Test
  void failsCallsAfterClose() {
    catalog.close();

    assertThatThrownBy(() -> catalog.read("/a")).isInstanceOf(LockstepException.class);
    assertThat(catalog.transact(new Create("/a", toBytes("x")))).isInstanceOf(Unknown.class);
    assertThat(otherClient.read("/a")).isEmpty();
  }

  private AtomicReference<List<String>> observeNames(String directory) {
    AtomicReference<List<String>> names = new AtomicReference<>(List.of());
    catalog.watch(directory, () -> names.updateAndGet(_ -> catalog.list(directory)));
    return names;
  }

  private void assertRejected(Operation operation, Reason reason) {
    assertThat(catalog.transact(new Create("/side-effect", toBytes("x")), operation))
        .isEqualTo(new Rejected(1, reason));
    assertThat(catalog.read("/side-effect")).isEmpty();
  }

  private static int incrementCounter(Catalog client) {
    while (true) {
      Entry entry = client.read("/counter").orElseThrow();
      int next = Integer.parseInt(entry.value().toStringUtf8()) + 1;
      if (client.transact(new Update("/counter", entry.revision(), toBytes("" + next)))
          instanceof Applied) {
        return next;
      }
    }
  }
}
