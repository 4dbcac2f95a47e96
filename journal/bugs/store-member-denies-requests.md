# One store member with other credentials stopped all commits

- Status: fixed
- Ids: tops-1
- Rank: 1
- Found by: an independent tester (a model), testing the operator's tools

**Symptom.** One of three members restarted with another `secret-access-key`, as in a rolling rotation. No commit succeeded while it ran, and a restarted node exited. Release 0.3.0 has the bug too.

**Cause.** The member answered 403, which clients take as final, so they never tried another endpoint.

**Fix.** A member denies a request only after it has caught up, which proves that its peers share its credentials. Before that it answers 503, and names the credentials.
Peers knew nothing of each other's `access-key-id`, which had the same effect. They now compare it in a header that earlier releases neither send nor read.
A failover in the client was not chosen, because it would have to be written for each client that uploads directly.

**Cost.** While no member has caught up, a client with wrong credentials retries instead of failing at once. Beside members of earlier releases, another key id is not noticed.

**Test.** `RecoveryTest.keepsWorkingWhileAMemberHasOtherCredentials`.
