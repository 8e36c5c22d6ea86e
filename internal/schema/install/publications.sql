-- Every publication must exist before a slot does. lagproof.choose_publication explains why there are several.
CREATE PUBLICATION lagproof FOR TABLE lagproof.marker, lagproof.position;
DO $block$ BEGIN
    FOR suffix IN 1..15 LOOP
        EXECUTE format('CREATE PUBLICATION lagproof_%s', suffix);
    END LOOP;
END $block$;
