# An edited report passed its check

Found by the verification tester, a model. The `report` member of a signed JSON report was edited, and the original was appended
as `REPORT`. `report check` said that the signature is valid, while `jq` showed the edited figures.

**Cause.** `encoding/json` matches names without case, takes the last duplicate and ignores unknown members, so the verified bytes
were not those that a reader sees. `public_key` was not checked either.

**Fix.** Apart from white space, the file must equal the encoding of its three members with the trusted key. Reports of both
earlier releases have that form.

**Cost.** A tool that reorders the three outer members invalidates a report, as one that reorders inner members always did.

**Test.** `TestCheckRejectsUnsignedContentBesideTheReport` in `internal/verify/report`. Without the fix the first addition is
accepted.
