-- The sites whose copy converts text to other bytes than this one.
CREATE TABLE lagproof.other_encoding (site text PRIMARY KEY, encoding text NOT NULL);

-- An earlier release, which has already fenced table marker, copied rows without lagproof.check_encoding.
INSERT INTO lagproof.enabled_option
SELECT 'unchecked_encoding' FROM pg_catalog.pg_trigger
WHERE tgrelid = 'lagproof.marker'::pg_catalog.regclass AND tgname = 'lagproof_fence'
    AND pg_catalog.getdatabaseencoding() IN ('EUC_JP', 'EUC_JIS_2004', 'EUC_TW');
