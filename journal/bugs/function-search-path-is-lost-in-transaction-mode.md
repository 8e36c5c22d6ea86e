# Transaction mode lost a search_path that a function had set

- **Found by** the gateway tester, a model.
- **Symptom.** After a function had set the tenant's path and role, an `INSERT` on another connection wrote to `public`.
- **Cause.** The gateway read a session's settings only after its own SQL had assigned one. Of a function's, only custom ones followed.
- **Fix.** It also reads them after the use of a function, trigger or view that can run an assignment that is not local. A
  setting that the role may not assign is restored only if it differs, so a definer's function that puts one back ends no session.
- **Limit.** A statement whose first word is computed, or a function in another language, can still assign a setting unseen.
- **Cost.** One more round trip after each such transaction.
- **Test.** `TestSettingThatAFunctionAssignsFollowsAPooledSession` in `internal/gateway`.
