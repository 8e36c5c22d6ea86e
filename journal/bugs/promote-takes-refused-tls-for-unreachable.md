# `promote` took a server that refuses TLS for an unreachable one

Found by a tester of the schema fixes, a model. With `sslmode=require` or stricter in the command's connection string, a running primary that
had no TLS and no running node did not block a promotion.

**Cause.** The probe counted every error as an absence, except a refused login and a failed handshake. This refusal precedes the handshake.

**Fix.** It blocks the command like an invalid certificate. With `sslmode=prefer`, the answer to the second login still decides.

**Test.** `TestServerThatRefusesTLSIsNotUnreachable`.
