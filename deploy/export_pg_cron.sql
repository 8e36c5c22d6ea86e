-- Prints the statements that schedule this database's pg_cron jobs on another server. See docs/extensions.md.
SELECT format('SELECT cron.schedule_in_database(%L, %L, %L, current_database(), %L, %L);',
    coalesce(jobname::text, 'job ' || jobid), schedule, command, username, active)
FROM cron.job WHERE database = current_database() ORDER BY jobid;
