# Three defaults that failed silently

A review by a model in the role of a user found them. None was a matter of speed, so nothing was measured.

## A token with claims and no datasets

It covered every dataset, on the grounds that policies deny by default. But `tenant=7` can be different customers in two datasets, and the token read both.

| Option | Decision |
|---|---|
| Cover no dataset | Rejected: the token would fail later, at its first query. |
| Refuse every such request, as issuers do | Built first, and replaced: it broke programs whose warehouse has one dataset with policies, where the default was right. |
| **Take the only dataset that has policies, or the only dataset; else refuse** | Chosen. The token stores that name, so a later dataset does not widen it. |

One risk remains: if the intended dataset has no policy yet and another has, the token gets the other. The response shows its `read`. Stored tokens keep their `*`.
A program that creates its tokens before any dataset must now name the dataset.

## A restore and the TTL

A restore dropped the TTL, and its response did not say so: the table then kept rows that had to expire. Keeping it would delete the rows that someone has just restored, within a minute.
A warning in the response would not reach a script. So the request must choose, if the table has a TTL or had one at that version. The second case covers a dropped table, and the repair of a `CREATE OR REPLACE`.

`keep` prefers the current TTL, as a restore also keeps the current policies and views. It is refused if its column has another id, name or type at that version, since it would then delete by other values.

## The advice to use `CREATE OR REPLACE`

The errors for `ALTER TYPE ... USING`, `SET NOT NULL` and `LATEST BY` advised `CREATE OR REPLACE TABLE ... AS`, whose table has no key, `LATEST BY` or TTL unless the statement repeats them.
The statement itself keeps its usual meaning. A conversion is now advised to add, fill and rename a column, which keeps all three; the other errors name each clause to carry over.
