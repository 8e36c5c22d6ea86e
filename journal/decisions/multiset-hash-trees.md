# Additive hash trees

**Problem.** Four copies must be compared every second at one log position, under 120,000 writes/s, and a difference
must be traced to its keys even ten minutes later.

## What we read, and took from it

We read search excerpts of these pages, not the full papers.

- Clarke, Devadas, van Dijk and others on incremental multiset hashes (the abstract, sciweavers.org/node/144682). The XOR
  construction resists collisions only between sets; the additive one also uses a secret key. Keyless tables are multisets,
  so we add, and key the digests with the migration's secret.
- crypto.stackexchange.com/questions/61666: unkeyed hash-then-XOR falls to linear algebra. Row contents come from the
  application's users, which is the second reason for the key.
- Riak's documentation of active anti-entropy and of its TicTac successor (tiot.jp/riak-docs). Read repair never reaches
  cold data, so a background process must; that is our scrub. TicTac builds trees incrementally and keeps its key store in
  key order. That pointed at the trade-off between key order and hash order in digest-index.md.
- A description of Chandy-Lamport snapshots (cruxible.dev/learn/sd42-chandy-lamport). A marker in a FIFO channel gives a
  consistent cut without a pause. Our channels form a tree, so no channel state is recorded. What the algorithm does not
  cover is state outside the channel: the catalog, and a commit that is decoded but not yet visible.

## Decisions

**Sums at every level, not hashes of children.** The design had inner nodes recomputed for dirty leaves at each
checkpoint. With sums, the root is updated with the leaf, sealing touches no tree, an idle table costs nothing, and the tree at
an old position is the current one minus later changes. Hashed inner nodes would add nothing against an adversary
without the key. No tree is in memory: 5,000 dense trees would take 480 MB.

**4,096 leaves for every table.** A checkpoint's leaf changes are then at most 104 KB a table, so undoing ten minutes is
2.5 million additions. The price is that a leaf of a 2.1-billion-row table has 500,000 index entries to scan. That is
arithmetic; we did not build the 65,536-leaf variant.

**A value enters as a digest by length, not by type.** The design chose by type, because even a 32-byte value can arrive
as unchanged TOAST. But the stream names a type only by a local OID, which may be dropped before a lagging hasher
looks it up. Instead the index keeps the whole hash input (short values, digests of long ones) of a row that looks wide, and
nothing for a narrow row. A narrow row with a leftover out-of-line value is read again by key, and its table then keeps
the input of every row. A narrow row saves one SHA-256 call and 16 bytes for each short text column.

**Columns in name order.** pg_dump reorders the columns of an inheritance child.

**16-bit column checksums.** Naming the differing columns as of an old position needs something per column. Reading the
live rows fails for a row that changed again; 8 bits would miss one differing column in 256.

## Details omitted from the manual

### Digests and trees

| Term | Definition |
|---|---|
| Row digest | SHA-256, truncated to 128 bits, of a table key and the row's length-framed text values in column name order. The table key is derived from the migration's secret, and the table and column names of its [lineage](digest-lineage.md). A value longer than 40 bytes enters as its own digest. |
| Key | The replica identity. A table without one is a multiset, in which the key of a row is its digest. |
| Range | A table and a prefix of the 32-bit key hash. The hash ignores the last two bytes of the key. |
| Sum | The row digests of a range added modulo 2^128, and their count. The root of a table is its sum, and that of a copy is the sum of its tables. |
| Leaf | One of a table's 4,096 ranges with a stored sum. Smaller ranges are summed from the index on request. |
