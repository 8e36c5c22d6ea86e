# A prepared literal kept its time zone after a function changed search_path

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** A function selected the second tenant's schema, and a prepared `INSERT` stored 09:00 instead of 00:00.
- **Cause.** The scanner saw no assignment of the path in computed SQL, or in a local `set_config` with a parameter.
- **Fix, cost and test.** The gateway [asks the server](prepared-literal-changes-after-same-search-path.md).
