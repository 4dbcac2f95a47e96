# A selector in a line comment or in an HTTP write is ignored

- Ids: none
- Rank: 2
- Status: fixed
- Finder: a developer (a model), reviewing selector comments

## Symptom

`-- lockstep version=1` read the latest version. So did a commit over HTTP whose SQL had a selector comment.

## Cause

The lexer reported only block comments, and commits never looked at comments.

## Fix

A line comment that starts with `lockstep` and an assignment is parsed like a block comment. Other line comments stay plain text, since prose often starts with that word.
The SQL and conditions of a commit refuse a selector.

## Failed attempts

None.

## Cost

A statement with `--` is scanned once more. Not measured.

## Tests

`RoutedQueryTest.readsTheVersionThatACommentSelects`, `refusesAMalformedLineComment` and `refusesASelectorInAWrite` failed without the fix.
