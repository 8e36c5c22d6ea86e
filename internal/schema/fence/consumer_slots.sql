
-- mark_consumer_slots records where the slots that an attempt moves end and begin. set_fence calls it once no client can write.
CREATE OR REPLACE FUNCTION lagproof.mark_consumer_slots(updated lagproof.fence)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    publication record;
BEGIN
    IF updated.phase = 'ready' THEN
        UPDATE lagproof.consumer_slot SET start_lsn = pg_current_wal_insert_lsn() WHERE start_attempt = updated.attempt;
        IF FOUND AND EXISTS (
            SELECT FROM lagproof.consumer_slot LEFT JOIN pg_replication_slots USING (slot_name)
            WHERE start_attempt = updated.attempt AND restart_lsn IS NULL
        ) THEN
            RAISE 'a consumer''s slot that attempt % created on the target is lost', updated.attempt;
        END IF;
    ELSIF updated.phase = 'closed' THEN
        UPDATE lagproof.consumer_slot SET close_lsn = pg_current_wal_insert_lsn() WHERE end_attempt = updated.attempt;
    ELSIF updated.phase = 'committed' AND updated.mode = 'replica' THEN
        UPDATE lagproof.consumer_slot SET end_lsn = pg_current_wal_insert_lsn() WHERE end_attempt = updated.attempt;
        -- A subscription cannot stop at an LSN. pgoutput reads each publication as of the change that it decodes, so the
        -- consumer still gets all earlier changes and none that the applier writes. A slot that stays keeps its publications.
        IF FOUND AND (
            SELECT bool_and(end_lsn IS NOT NULL) FROM pg_replication_slots LEFT JOIN lagproof.consumer_slot USING (slot_name)
            WHERE database = current_database() AND plugin = 'pgoutput' AND NOT temporary AND slot_name !~ '^lagproof_'
        ) THEN
            FOR publication IN
                INSERT INTO lagproof.suspended_publication
                SELECT pubname, {{publish_option}} FROM pg_publication
                WHERE pubname !~ '{{publication_pattern}}' AND pg_has_role(pubowner, 'USAGE') AND {{publish_option}} <> ''
                ON CONFLICT (publication_name) DO UPDATE SET publish_option = excluded.publish_option RETURNING *
            LOOP
                EXECUTE format('ALTER PUBLICATION %I SET (publish = %L)', publication.publication_name, '');
            END LOOP;
        END IF;
    END IF;
END $$;

-- resume_publications leaves a publication alone that the application or a rollback has redefined.
CREATE OR REPLACE FUNCTION lagproof.resume_publications()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    suspended record;
BEGIN
    FOR suspended IN DELETE FROM lagproof.suspended_publication RETURNING * LOOP
        CONTINUE WHEN NOT EXISTS (SELECT FROM pg_publication WHERE pubname = suspended.publication_name AND {{publish_option}} = '');
        EXECUTE format('ALTER PUBLICATION %I SET (publish = %L)', suspended.publication_name, suspended.publish_option);
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION lagproof.mark_consumer_slots, lagproof.resume_publications FROM PUBLIC;
