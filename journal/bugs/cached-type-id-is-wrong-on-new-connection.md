# A type ID that a process has cached is wrong on its new connections

Found by the gateway tester, a model. Django and SQLAlchemy read the object ID of `hstore` once for each process. On connections opened after a
cutover, Django returned strings instead of dictionaries, and SQLAlchemy's `INSERT` failed with 42804, until the process restarted. **Open.**

**Cause.** The target gives its types other IDs, and the gateway translates only those that the same session has learned.

**Options, judged by reading; none was built.**

- Create the types with the source's IDs. PostgreSQL allows that only in binary upgrade mode, which needs a restart with `-b` and a superuser. A target
  that was adopted from a physical backup has the source's IDs already, for the types that the backup had.
- Translate for every new session. The gateway cannot tell a process with the source's IDs from one that has read the target's, and one number can be
  valid at both sites.

**Test.** `test/knownbugs/testdata/clients/cached_type_id_is_wrong_on_new_connection.sh`, expected to fail.
