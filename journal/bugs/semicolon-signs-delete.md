# An upload's signature could overwrite or delete its object

- Status: fixed before any release
- Finder: an independent tester

## Symptom

With a writer's token, a node signed `DELETE ?;uploadId=x` and `PUT ?;partNumber=1&;uploadId=x`. MinIO then deleted or overwrote the staged object; without the semicolons it answered 404.
A signature lasts 15 minutes, so it outlives the commit of the file. The bundled store answered 501.

## Cause

The check split the query at `&` and `;`, and saw a step of a multipart upload. The signature and the store saw the unknown parameter `;uploadId`, which MinIO ignores.

## Fix

The check splits only at `&`, so no allowed operation contains `;`.

## Tests

`StoreRequestTest.refusesOperation` failed without the fix.
