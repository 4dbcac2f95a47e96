package dev.lockstep.transaction.workspace;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.AccessPolicy;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The datasets that a writer may read and change. Both are asked with normalized names.
 *
 * @param importPolicy accepts the {@code s3://} URIs that the writer may import
 * @param principal whose idempotency keys the writer uses
 * @param isAdmin whether the writer may change policies
 */
public record DatasetRights(
    AccessPolicy readPolicy,
    Predicate<String> writePolicy,
    Predicate<String> importPolicy,
    String principal,
    boolean isAdmin) {
  public static final DatasetRights ALL =
      new DatasetRights(
          AccessPolicy.ALLOW_ALL,
          _ -> true,
          _ -> true,
          ScopedKey.SHARED_PRINCIPAL,
          /* isAdmin= */ true);

  private static final Pattern REFUSAL_SUBJECT =
      Pattern.compile("(?:table |view |dataset )?(['\"]?)(\\w+)\\1[. ]");

  /** Creates the rights of a writer that uses the shared keys and imports nothing. */
  public DatasetRights(AccessPolicy readPolicy, Predicate<String> writePolicy) {
    this(readPolicy, writePolicy, _ -> false, ScopedKey.SHARED_PRINCIPAL, /* isAdmin= */ false);
  }

  public static DatasetRights ofReader(AccessPolicy readPolicy) {
    return new DatasetRights(readPolicy, _ -> false);
  }

  public DatasetRights withReadPolicy(AccessPolicy policy) {
    return new DatasetRights(policy, writePolicy, importPolicy, principal, isAdmin);
  }

  public void checkPolicyChange() {
    if (!isAdmin) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED, "only an admin may create or drop a policy");
    }
  }

  public void checkReadable(String dataset) {
    checkRight(readPolicy.canRead(Identifiers.normalize(dataset)), "read", dataset);
  }

  public void checkWritable(String dataset) {
    checkRight(writePolicy.test(Identifiers.normalize(dataset)), "write", dataset);
  }

  /**
   * Returns the recorded reason of a key's refusal if its subject is readable. Any writer can send
   * the key, and the reason can quote a row.
   */
  public String redactRefusal(String reason) {
    Matcher subject = REFUSAL_SUBJECT.matcher(reason);
    return readPolicy.canReadAll()
            || (subject.lookingAt()
                && readPolicy.canRead(Identifiers.normalize(requireNonNull(subject.group(2)))))
        ? reason
        : "the commit with this key was refused; the reason needs the right to read its dataset";
  }

  /** Checks the rights for stored changes and their reads, which another token may have made. */
  public void checkStoredChanges(List<Change> changes, ReadSet readSet) {
    readSet.reads().forEach(read -> checkReadable(read.target().name().dataset()));
    changes.forEach(this::checkChange);
  }

  /** Runs {@code check} of the datasets of {@code subject}, whose names a denial may not reveal. */
  public void checkWithoutNames(String subject, Runnable check) {
    try {
      check.run();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED || readPolicy.canReadAll()) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED, "the token lacks a right to a dataset of " + subject);
    }
  }

  private void checkChange(Change change) {
    List<String> datasets =
        switch (change) {
          case Change.CreateDataset(String name) -> List.of(name);
          case Change.DropDataset(String name) -> List.of(name);
          case Change.CreateTable(var name, _, _) -> List.of(name.dataset());
          case Change.EditPolicy edit -> {
            checkPolicyChange();
            yield List.of(edit.dataset());
          }
          case Change.PutView view -> List.of(view.name().dataset());
          case Change.SignView _ -> List.of(); // It follows from a change to one of its sources.
          case Change.MovePosition move -> List.of(move.dataset());
          case Change.DropView(var name) -> List.of(name.dataset());
          case Change.RenameTable(var target, var newName) ->
              List.of(target.name().dataset(), newName.dataset());
          case Change.EditBranches _ ->
              throw new LockstepException(
                  ErrorCode.INVALID_REQUEST,
                  "a statement on branches, or a REVERT, cannot be part of a transaction with a later query; commit it by itself");
          case Change.Maintenance _ ->
              throw new LockstepException(
                  ErrorCode.DATA_CORRUPTED, "a stored change set holds a maintenance change");
          case Change.OnTable onTable -> List.of(onTable.target().name().dataset());
        };
    datasets.forEach(this::checkWritable);
  }

  private static void checkRight(boolean isGranted, String action, String dataset) {
    if (!isGranted) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "the token may not %s dataset '%s'".formatted(action, dataset));
    }
  }
}
