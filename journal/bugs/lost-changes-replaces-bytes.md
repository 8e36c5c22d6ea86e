# `lost-changes` replaced bytes that are not UTF-8

Found by the cutover tester, a model.

**Symptom.** In a `SQL_ASCII` database, two different keys were both saved and printed with U+FFFD.

**Cause.** Go's JSON encoder replaces invalid UTF-8 silently.

**Fix.** A change with such a value has all its values in hexadecimal, and `"is_hex": true`. Other changes look as before.

**Test.** `TestLostChangeKeepsBytesThatAreNotUTF8`.
