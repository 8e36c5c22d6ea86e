-- For each name in $1, the value that a session would have without the settings of its role. set_config gives it the
-- form of SHOW, until the end of this statement.
SELECT name, set_config(name, coalesce(
    (SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
     WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         AND lower(option_name) = lower(name) AND NOT {{is_own_setting}}
     ORDER BY setdatabase DESC LIMIT 1),
    (SELECT file.setting FROM pg_file_settings AS file WHERE lower(file.name) = lower(pg_settings.name) ORDER BY seqno DESC LIMIT 1),
    boot_val), true)
FROM pg_settings WHERE name = ANY ($1) AND (context = 'user' OR has_parameter_privilege(name, 'SET'))
