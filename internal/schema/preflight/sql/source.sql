-- Objects of the primary that lagproof cannot read, fence or reproduce. $1: a publication FOR ALL TABLES is no error.
-- $2: neither is a function that runs as lagproof's role.
WITH user_relation AS (
    SELECT pg_class.*, nspname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE {{user_schema}}
), user_function AS (
    SELECT pg_proc.* FROM pg_proc JOIN pg_namespace ON pg_namespace.oid = pronamespace WHERE {{user_schema}}
)
SELECT severity, nspname::text, relname::text, problem, remedy
FROM user_relation, LATERAL (VALUES
    (relkind IN ('r', 'p', 'S', 'm') AND NOT pg_has_role(relowner, 'USAGE'), 'error',
        format('is owned by %s, whose privileges lagproof''s role lacks', relowner::regrole),
        format('Run GRANT %s TO %I.', relowner::regrole, current_user)),
    (relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE') AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = user_relation.oid AND tgname = 'lagproof_fence')
        AND NOT (has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'TRIGGER') AND has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE')), 'error',
        'cannot be locked, fenced or read by lagproof''s role, because its owner has revoked its own privileges',
        format('Run GRANT ALL ON %I.%I TO %I.', nspname, relname, current_user)),
    (relkind = 'r' AND row_security_active(oid), 'error', 'has row-level security that applies to lagproof''s role',
        format('Run ALTER ROLE %I BYPASSRLS.', current_user)),
    (relkind = 'r' AND NOT relispartition AND (
        SELECT min(attnum) FILTER (WHERE attinhcount = 0) < max(attnum) FILTER (WHERE attinhcount > 0)
        FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped), 'warning',
        'has its own columns before inherited ones, and pg_dump puts inherited columns first',
        'Make sure that the application names the columns of this table in SELECT and INSERT, and accept the difference before cutover.'),
    (relkind = 'S' AND EXISTS (SELECT FROM pg_sequence WHERE seqrelid = oid AND seqcache > 1 AND (seqmax < 2 ^ 31 OR EXISTS (
        SELECT FROM pg_depend JOIN pg_attrdef ON classid = pg_attrdef.tableoid AND objid = pg_attrdef.oid
        JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid AND atttypid IN ('int2'::regtype, 'int4'::regtype)))), 'warning',
        'caches values and has a range of at most 32 bits; with gateway.pool_mode: transaction, each transaction can use up a whole cache',
        format('Run ALTER SEQUENCE %I.%I CACHE 1.', nspname, relname)),
    (relkind = 'f', 'warning', 'is a foreign table, so only its definition is copied', 'Make sure that every target can reach its server.')
) AS finding (applies, severity, problem, remedy)
WHERE applies
UNION ALL
SELECT 'error', '', format('constraint %I of domain %s', conname, contypid::regtype),
    'is NOT VALID, so a target would reject old values that the source holds',
    format('Run ALTER DOMAIN %s VALIDATE CONSTRAINT %I, or drop the constraint.', contypid::regtype, conname)
FROM pg_constraint WHERE NOT convalidated AND EXISTS (
    SELECT FROM pg_type JOIN pg_depend ON refclassid = pg_type.tableoid AND refobjid IN (pg_type.oid, typarray)
    WHERE pg_type.oid = contypid AND deptype = 'n' AND classid IN ('pg_class'::regclass, 'pg_type'::regclass))
UNION ALL
SELECT 'error', '', format('subscription %I', subname), 'writes to this database without firing the statement triggers of the fence',
    format('Run ALTER SUBSCRIPTION %I DISABLE, and create it on the new primary after cutover.', subname)
FROM pg_subscription WHERE subenabled AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL
SELECT 'warning', '', 'ALTER ROLE ALL SET ' || option_name, 'is not copied, because it affects every database of a server',
    'Set it on each target, or accept the difference before cutover.'
FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setrole = 0 AND setdatabase = 0
UNION ALL
SELECT 'warning', '', 'the database''s CONNECTION LIMIT', 'is not copied, because lagproof''s connections count toward it',
    'Set it on each target, or accept the difference before cutover.'
FROM pg_database WHERE datname = current_database() AND datconnlimit >= 0
UNION ALL
SELECT 'warning', '', format('publication %I', pubname), 'has no slot, so a cutover does not move it', 'Create it on the new primary.'
FROM pg_publication WHERE pubname !~ '{{publication_pattern}}'
  AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND NOT temporary AND slot_name !~ '^lagproof_')
UNION ALL
SELECT CASE WHEN NOT $1 AND EXISTS (SELECT FROM pg_replication_slots WHERE plugin = 'pgoutput' AND database = current_database())
        THEN 'error' ELSE 'warning' END, '', format('publication %I', pubname),
    'is FOR ALL TABLES, so it also publishes the tables of schema lagproof; a PostgreSQL subscriber stops on a table that it lacks',
    format('Run lagproof publication replace %I, or set schema.allow_all_tables_publications if its consumers ignore unknown tables.', pubname)
FROM pg_publication WHERE puballtables
UNION ALL
SELECT 'error', '', format('event trigger %I', evtname), 'would fire again on every replica', format('Run ALTER EVENT TRIGGER %I ENABLE.', evtname)
FROM pg_event_trigger JOIN user_function ON user_function.oid = evtfoid
WHERE evtenabled IN ('A', 'R') AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = evtfoid AND deptype = 'e')
UNION ALL
SELECT 'error', '', format('event trigger %I', evtname), 'can write at each login, which would fail or change rows on a replica',
    format('Run ALTER EVENT TRIGGER %I DISABLE until the migration has finished, or declare its function STABLE if it writes nothing.', evtname)
FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid WHERE evtevent = 'login' AND evtenabled <> 'D' AND provolatile = 'v'
UNION ALL
SELECT 'warning', '', format('prepared transaction %L', gid), 'is open, and the replication slot cannot be created until it ends',
    'Run COMMIT PREPARED or ROLLBACK PREPARED if it was abandoned.'
FROM pg_prepared_xacts WHERE prepared < now() - interval '10 seconds'
UNION ALL
SELECT 'warning', '', 'index ' || indexrelid::regclass, 'is invalid and is not copied', 'Rebuild or drop it.'
FROM pg_index JOIN user_relation ON oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL
SELECT 'warning', '', 'tablespace ' || quote_ident(spcname), 'is not copied, so its objects go to each target''s default tablespace',
    'Size the default tablespace for all data.'
FROM pg_tablespace WHERE oid IN (SELECT reltablespace FROM user_relation)
UNION ALL
SELECT 'error', '', format('%s %s', kind, encode(textsend(name), 'escape')), 'has a name that is not valid UTF-8', 'Rename it.'
FROM (
    SELECT 'relation', format('%I.%I', nspname, relname) FROM user_relation WHERE relkind IN ('r', 'p', 'm', 'S')
    UNION ALL
    SELECT 'column', format('%s.%I %s', oid::regclass, attname, atttypid::regtype) FROM user_relation JOIN pg_attribute ON attrelid = oid
    WHERE relkind = 'r' AND attnum > 0
    UNION ALL
    SELECT 'role', quote_ident(rolname) FROM pg_roles
) AS object (kind, name)
WHERE getdatabaseencoding() = 'SQL_ASCII' AND encode(textsend(name), 'hex') !~ '^([0-7].|[cd].[89ab].|e.([89ab].){2}|f[0-4]([89ab].){3})*$'
UNION ALL
SELECT DISTINCT 'warning', '', 'library ' || probin, 'implements functions outside any extension, so check cannot tell whether the targets have it',
    'Install it at the same path on every target, built for that version.'
FROM user_function WHERE probin IS NOT NULL AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = oid AND deptype = 'e')
UNION ALL
SELECT CASE WHEN $2 THEN 'warning' ELSE 'error' END, nspname::text, relname::text,
    'calls functions when rows are written, and they run as lagproof''s role, because the table''s owner cannot call them or cannot read and write every row',
    format('Give %s BYPASSRLS and all privileges on the table, its types and its functions, or set schema.allow_privileged_functions '
        || 'if you trust the owners of the functions with the privileges of lagproof''s role.', relowner::regrole)
FROM user_relation AS pg_class, LATERAL (SELECT oid) AS checked (relation)
WHERE relkind = 'r' AND pg_has_role(relowner, 'USAGE') AND pg_get_userbyid(relowner) <> current_user AND NOT {{can_act_as_owner}}
  AND EXISTS ({{relation_functions}})
