DROP FUNCTION IF EXISTS lagproof.create_affected_objects(text, text);
