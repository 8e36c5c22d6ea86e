# A cutover ended the session of a privileged login trigger

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** The session ended with 57P01, because its role may not set `log_statement`.
- **Cause.** The move ran `RESET ALL` on the target, which removed the trigger's value there, and then assigned it as the client.
- **Fix and test.** The move spares that value, [as transaction mode does](privileged-login-setting-is-discarded.md).
