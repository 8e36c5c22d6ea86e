# Package layers

## Problem

The packages were grouped into directories, but the directories imported each other in cycles, so the tree gave no
order in which to read it. `go list` showed `platform` importing `coordinator`, `pg` importing `schema`, and `schema`,
`changelog`, `replica` and `verify` importing `cutover`. Nothing prevented a further such import.

## Options

1. Keep the planned layout, and give each package its own `depguard` rule. No file moves, but there are about 70 rules,
   and a directory still says nothing about what it may import.
2. Move each shared package below all of its importers, and order the directories. This rewrites imports in about 200
   files once, and needs one rule for each of the 19 directories.

We chose the second. It departs from the plan wherever the plan itself had a cycle:

| Package | Planned in | Now in | Reason |
|---|---|---|---|
| `topology` | `coordinator` | its own | `platform/host` gives it to every service, the coordinator included |
| `fence` | `cutover` | `schema` | Installation, the log store, the gateway and the applier use it |
| `readiness` | `cutover` | its own | `schema` and scrub produce its conditions |
| `apply` | `replica` | its own | The log store rolls a primary forward with it |
| `audit` | `observe` | `coordinator` | Cutover and repair write it, and the coordinator stores it |
| `report` | `observe` | `verify` | The verifier produces it |

`estimate` first went to `schema`, whose service registered its endpoints. That was wrong: it measures hashing, so it
imports `verify`. It is in `observe`, and `node` registers the endpoints.

A planted import from `topology` to `platform` and one from `dev` to `cutover` each failed the linter.

## What stays as it was

- **The identity of a copy** has the type `postgres.Identity`, but its stored text is still a sentence. The slot names
  are hashes of it, so another encoding would orphan every slot. A test fixes the text and the slot name.
- **An operator's abort** sets `IsAbortFinal`. The command still recognizes the text of the reason too, because a
  coordinator or command of the first release does not store the field.
- **"Did the catalog change"** has three queries with different costs and scopes: that of the fingerprints runs at each
  checkpoint, that of a cutover covers every object, and the gateway's covers only types. One query would make the
  first as slow as the second.
