# Pins of tokens that read only some datasets

## Problem

A token that read one dataset could renew a pin for ever, and [no dataset's deleted files left the store](bugs/unrelated-token-blocks-erasure.md).
Two promises limit the fix: a pinned snapshot stays *fully* readable, and each read keeps its version for another period.

## Options

| Option | Assessment |
|---|---|
| Retention by dataset | [Built once and reverted](bugs/unrelated-reader-blocks-erasure.md). A pinned version is then only partly readable, and shared packs keep small files anyway. |
| An age limit for pins and reads | Closes every way, but ends a job that reads one version for hours, against P8. |
| An age limit for pins | Keeps both promises, but that job's renewal fails although its reads hold the version anyway. It needs a wall clock. |
| **A limit on the time since the last read** | Chosen. Every granted pin and every read keeps its whole promise, and a job that reads is never refused. |

The retention record has one set of used versions per period, for four closed periods and the open one. A limited pin joins the open generation like any other,
but not those sets, and is granted only for a version in them. Rotations measure the time, so no wall clock takes part.
A token that may read every dataset of the version is not limited, so a warehouse with one dataset behaves as before.

This stops a pin, not a reader: one query per period still keeps a version.
