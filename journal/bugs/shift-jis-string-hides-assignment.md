# A Shift JIS string hid a later assignment

- **Found by** the gateway tester, a model.
- **Symptom.** An `E''` string ended in a character whose second byte is 0x5c. A custom setting that the same query string
  assigned next was lost at a cutover.
- **Cause.** The scanner took that byte for a backslash, and missed the end of the string.
- **Fix.** For the five client encodings that have such characters, those bytes are masked during the scan.
- **Test.** `TestSettingNamesInParametersAndShiftJISMove` in `internal/gateway`, and
  `TestSecondByteOfACharacterIsNoBackslash` in `internal/gateway/sqlscan`.
