# A copied xml value differed under a match

- **Found by** the tester of the known issues, a model.
- **Symptom.** `document::text` had 47 characters on the primary and 8 on a replica, and the verdict was `match`.
- **Cause.** The copy used the output function of `xml`, which omits a default declaration and one leading newline.
- **Fix.** The initial copy reads the stored text of an `xml` column, or of a domain over it. A value that starts with a
  newline gets a prefix, so that the receiver can tell it from an output form. The prefix is a default declaration, so a
  receiver of an earlier release stores a value with the right output form. No message or digest changed.
- **Limit.** Rows from the log or from repair, and `xml` inside an array or composite, still lose both. The `xml:` condition
  of a cutover names those columns.
- **Rejected.** These were reasoned through, not built. `pgoutput` has no form that shows the stored text: its text and
  binary modes both normalize the declaration. A lookup on the primary sees a later version of the row, has no key in a keyless
  table, and makes apply depend on the primary. Hashing the stored text in the scrub alone would call every logged row
  damaged. What could work is a row trigger that logs the omitted prefix, with hashers that remove it again; that changes the
  log's format and slows each write.
- **Cost.** One regular expression for each copied `xml` value.
- **Test.** `TestXMLSurvivesReadAndCast` in `internal/pg/snapshot`. `replicated_xml_differs_at_match.sh` shows the limit.
