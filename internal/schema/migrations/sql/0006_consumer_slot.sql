-- A logical slot of another consumer that a cutover moves to or from this copy.
CREATE TABLE lagproof.consumer_slot (
    slot_name name PRIMARY KEY,
    -- The attempt that created the slot here, the publications that it created, and the first LSN of the new epoch.
    start_attempt bigint,
    created_publications text[],
    start_lsn pg_lsn,
    -- The attempt that moves the slot away. The application's last commit precedes close_lsn, and the first change of the
    -- next epoch follows end_lsn, which is set once that attempt has committed.
    end_attempt bigint,
    close_lsn pg_lsn,
    end_lsn pg_lsn,
    is_dropped boolean NOT NULL DEFAULT false
);
-- A publication of a former primary that publishes nothing while a moved slot remains, with its former option "publish".
CREATE TABLE lagproof.suspended_publication (publication_name name PRIMARY KEY, publish_option text NOT NULL);
