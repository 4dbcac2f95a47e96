# JWTs that applications sign

## Problem

A stored token per tenant stops at 10,000, costs a PUT to create, and is too long-lived to give to a browser.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Library | Nimbus JOSE + JWT. The key decides the algorithm, never the JWT's header. | HS256: the store would hold a secret that can sign. |
| Keys | Up to four per issuer, in the [access log](access-log.md), each tried in turn | A JWKS URL: authentication would depend on another service, and nodes would fetch URLs. `kid` would be one more name to keep equal in two places. |
| Revocation | The token id holds the issuer, the expiry, and a hash of the key and the issuer's settings. | A field in the principal: each message that forwards a caller would have to copy it. A revision number: adding a key would end every session. |
| Cache | By the JWT's text, up to about 64 MiB. Each hit checks the expiry and the issuer. | Invalidation on a change, which races with a verification in progress. |
| PostgreSQL | The user `jwt` selects a cleartext password. | SCRAM needs a stored verifier, and the server must choose the method before it sees the password. |
| Browsers | Only the three operations of a tenant answer a preflight request. Refusals carry the CORS headers too, so a page can tell an expired JWT from an outage. | A wildcard origin |

Issuers set no required feature, because they are not in the root. A node that does not know them refuses the whole log, and so every issued token.

`Principal.getTenantId` is the identity for shares and quotas. It stays the same when a JWT is renewed or a token rotated.

## Cost

One run on a loaded machine: `authenticate` and `checkNotRevoked` in a loop over 10,000 ES256 JWTs, with the fixture of `JwtTest`. The ranges are the last 6 of 40 rounds.
Query latency was not measured.

| Token | CPU microseconds |
|---|---|
| A JWT's first use on a node | 598 |
| A cached JWT | 2.9 to 3.6 |
| A stored token | 1.5 to 2.0 |

A wrong signature is not cached, and costs one verification for each key of its issuer. An expired JWT is refused before that.
