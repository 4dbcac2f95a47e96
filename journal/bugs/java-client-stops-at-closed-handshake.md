# The Java client did not retry a connection that closed during the TLS handshake

- Status: fixed
- Ids: deployment-4
- Rank: 3
- Found by: an independent tester (a model), testing a deployment with many nodes and TLS

**Symptom.** Behind a TCP load balancer, requests failed at once while the node restarted.

**Cause.** Every `SSLHandshakeException` was taken for an untrusted certificate.

**Fix.** Only a `CertificateException` ends the retries early. The Python client now tries its other URLs before it reports a certificate.

**Failed attempts.** None.

**Cost.** Another lasting failure of the handshake is reported only after the retry timeout.

**Test.** `ClusterHttpClientTest.retriesConnectionThatClosesDuringTheTlsHandshake`.
