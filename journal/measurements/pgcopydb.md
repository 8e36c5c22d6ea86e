# The comparison with pgcopydb

The goal is a permitted cutover to three verified replicas in half the time that pgcopydb needs to clone one copy and compare its data.

## Method

Debian has 0.10, which lacks `compare data` and the binary format, and conda-forge has none. So version 0.18 (62492b1f) was built from its source. With it
in `PATH`, on an idle machine:

```sh
make bench BENCH=FirstMatch/narrow BENCH_COUNT=3
```

| Metric | Covers |
|---|---|
| `pgcopydb-s` | `clone` with 8 table jobs, 4 index jobs, parts of 128 MB and binary `COPY`, and then `compare data`. The job counts are lagproof's defaults. |
| `pgcopydb-clone-s` | The clone alone, with its indexes and its `VACUUM ANALYZE`. |
| `cutover-ready-s` | From `start` until `cutover --dry-run` succeeds: three replicas and a standby, loaded, indexed, frozen and hashed. |

Both use the same idle source, and an independent checksum follows each outside its time. On one machine lagproof writes four copies to the disk and the
processors that pgcopydb has for one, so only separate hosts (`BENCH_HOSTS`) give each copy the same resources.

## Result

The command ran once, at a twentieth of the size on three cores of a busy machine: 28.1 s against 4.5 s. That shows that it works, and says little about the goal.
