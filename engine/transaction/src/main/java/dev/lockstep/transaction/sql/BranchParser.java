package dev.lockstep.transaction.sql;

import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.sql.lexer.Token;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** Parses a {@link BranchStatement}. */
final class BranchParser {
  private static final String NAME_DESCRIPTION =
      "a branch name, in double quotes if it is not a word";
  private static final String EXPECTED_INTERVAL = "INTERVAL n SECOND, MINUTE, HOUR or DAY";

  private BranchParser() {}

  static BranchStatement parseCreate(TokenCursor cursor) {
    cursor.expect("CREATE BRANCH");
    boolean ifNotExists = cursor.accept("IF NOT EXISTS");
    String name = cursor.readIdentifier(NAME_DESCRIPTION);
    return new BranchStatement.CreateBranch(
        name,
        ifNotExists,
        cursor.accept("EXPIRES IN") ? parseLifetime(cursor) : Branch.MAX_LIFETIME);
  }

  private static Duration parseLifetime(TokenCursor cursor) {
    Duration lifetime =
        PropertyParser.parseInterval(
            cursor,
            EXPECTED_INTERVAL,
            (count, unit) ->
                ChronoUnit.valueOf(unit.name() + "S").getDuration().multipliedBy(count));
    if (lifetime.isZero() || lifetime.compareTo(Branch.MAX_LIFETIME) > 0) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "EXPIRES IN must be between 1 second and %d hours"
              .formatted(Branch.MAX_LIFETIME.toHours()));
    }
    return lifetime;
  }

  static BranchStatement parseDrop(TokenCursor cursor) {
    cursor.expect("DROP BRANCH");
    boolean ifExists = cursor.accept("IF EXISTS");
    return new BranchStatement.DropBranch(cursor.readIdentifier(NAME_DESCRIPTION), ifExists);
  }

  static BranchStatement parsePublish(TokenCursor cursor) {
    cursor.expect("PUBLISH BRANCH");
    return new BranchStatement.PublishBranch(
        cursor.readIdentifier(NAME_DESCRIPTION), cursor.accept("KEEP NEW ROWS"));
  }

  static BranchStatement parseRevert(TokenCursor cursor) {
    cursor.expect("REVERT VERSION");
    return new BranchStatement.RevertVersion(
        cursor
            .acceptToken(Token.Kind.NUMBER)
            .map(token -> Longs.tryParse(token.text()))
            .orElseThrow(() -> cursor.createSyntaxError("a version number")));
  }
}
