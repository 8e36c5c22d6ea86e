# Line numbers in configuration errors

**Problem.** An unknown or invalid key must be an error with its line. The YAML library's strict mode gives lines for
unknown keys and wrong types, but names Go types (`field mdoe not found in type config.Repair`), and has no line
for a value that parses and is still wrong, such as a zero interval or a node in an unlisted site.

**Options.** (1) Strict decoding plus a second pass that searches the YAML tree for each invalid key: two walkers.
(2) A validation library: no lines at all. (3) One reflective walk that records each key's line and hands scalars
to the library. We chose 3; cross-references reuse its table of lines.

**Silent misreads found while testing it.**
- The size parser drops commas, so `1,5GiB` was read as 15 GiB. A comma is now refused.
- A second YAML document after `---` would be ignored, and with it `repair.mode: manual`. It is now refused; a
  trailing separator is accepted.
- `mode:` with no value would keep the default. It is now refused; an empty section is accepted.
