-- A restored dump has other OIDs, and pg_upgrade keeps no function's, so lagproof.relink_objects finds the objects by
-- name. database_identity is that of the database in which the OIDs of the row are valid, or NULL in a new row.
ALTER TABLE lagproof.pinned_function ADD signature text, ADD database_identity text;
ALTER TABLE lagproof.stale_view ADD view_name text, ADD database_identity text;
ALTER TABLE lagproof.deferred_statement ADD root_name text, ADD referenced_root_name text, ADD database_identity text;
