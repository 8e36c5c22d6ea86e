# JDBC updated the wrong column after a cutover

Found by the client tester, a model. An updatable `ResultSet` wrote `paid` into `due` in 25 of 200 tables, without an error.

## Cause

JDBC caches column names by the table ID and column number of a `RowDescription`. Both differ between copies, and an ID
of the target can be that of another table on the source. The check of type IDs ended such a session only at its first
cache miss.

## Fix

A session records which copy described each table ID, and which IDs its queries on `pg_class` or `pg_attribute` contained.
It ends with 57P01 when another copy describes an ID that it has looked up, or when it looks up an ID of another copy.
Translation was dropped: it needs every column of both copies, and a cache miss would end the session all the same.
A lookup that passes the ID as a parameter is not recognized.

## Cost

Each `RowDescription` is decoded. Such a session also ends if the ID happens to mean the same table.

## Test

`TestTableIDKeepsItsMeaningOrTheSessionEnds` in `internal/gateway`.
