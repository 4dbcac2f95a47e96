# A revocation was acknowledged and lost if its node was frozen during a move

- Status: fixed
- Ids: hist-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the operator's tools

**Symptom.** A node froze during the deletion of a token, and the warehouse was moved to another store. The node resumed and answered 204, but the token still worked on the moved warehouse.

**Cause.** The node checked its store against the catalog's record only before it wrote the entry of the access log, which then went to the former store.

**Fix.** It checks again after the write, before it announces or acknowledges the entry.

**Cost.** Two more reads of the catalog for each change of tokens, issuers or quotas.

**Test.** `RevocationFaultTest.acknowledgesNoChangeThatWasWrittenAfterAMove`.
