# Sequences repeated values after a roll-forward

Found by the apply tester, a model.

**Symptom.** Sequences that feed a numeric column, a domain, a text default or an explicit `nextval` issued acknowledged
values again.

**Cause.** Only sequences that an integer column depends on were advanced.

**Fix.** Every sequence moves as in a promotion: past the replicas' last sample, plus a margin, which also counts the
missing changes. An unconfirmed primary gives no sample, which would replace the later one.

**Cost.** A gap of at least a million values in each sequence, also after an accepted loss. The margin is an estimate: a
sequence that issues more unstored values between two samples can still repeat one.

**Test.** `TestRollForwardSkipsEverySequencePastItsIssuedValues`.
