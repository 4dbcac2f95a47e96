# A node kept sending a JSON result after its token's revocation

- Status: fixed
- Ids: tclients-4
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A paused reader received 19.5 MB more than 30 s after the revocation.

**Cause.** Only a running statement was checked for a revocation, and a JSON result is sent after its statement has ended.

**Fix.** `ResponseOutput` checks the token between chunks and while it waits for the client, and a failed check closes the connection. That covers every large buffered response and the list of positions. Arrow results and diffs still end through their statement.

**Failed attempts.** None.

**Cost.** One lookup in memory for each chunk. A token that expires during a download ends it too. Bytes in the socket buffers still arrive.

**Test.** `RevokedTokenTest.endsAJsonResultThatIsBeingSent`.
