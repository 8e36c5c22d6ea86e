# Each use of a prepared literal cost a query

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** With `interval '30 days'`, single statements ran 32% slower, and pipelines of 50 took 3.1 times as long.
- **Cause.** The gateway reads the settings before each Bind of a statement that may have a date literal. Two digits in a
  string were enough.
- **Fix.** The string must have two numbers, or four digits in a row. One shorter number is no date or time, and every
  `IntervalStyle` reads it alike.
- **Not chosen.** Reading only while the settings differ from those of the Parse. The gateway would miss each use under
  another `search_path` or role until then, and could not tell later whether the server still has the old value. The server
  reports the path only from version 18, and never the role. A repeated Parse would silently store another date.
- **Cost.** The measured cost remains for a statement with a string such as `'2020-01-02'` or a UUID. A parameter in its
  place avoids it.
- **Test.** `TestOneShortNumberIsNoDateLiteral` in `internal/gateway/sqlscan`.
