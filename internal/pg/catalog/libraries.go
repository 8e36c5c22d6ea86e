package catalog

import "slices"

// LibrariesSQL lists the libraries of the database's C functions, without directory and suffix. The handler of a
// procedural language is such a function.
const LibrariesSQL = `SELECT DISTINCT pg_catalog.regexp_replace(probin, '^.*/|[.]so$', '', 'g')
	FROM pg_catalog.pg_proc WHERE oid >= 16384 AND probin IS NOT NULL ORDER BY 1`

// statelessLibraries are the libraries of PostgreSQL whose only session state is settings. Among those with other
// state are dblink, postgres_fdw, isn and every procedural language except PL/pgSQL.
var statelessLibraries = []string{
	"_int", "amcheck", "bloom", "btree_gin", "btree_gist", "citext", "cube", "dict_int", "earthdistance",
	"fuzzystrmatch", "hstore", "lo", "ltree", "moddatetime", "pageinspect", "pg_buffercache", "pg_freespacemap",
	"pg_prewarm", "pg_stat_statements", "pg_trgm", "pg_visibility", "pgcrypto", "pgrowlocks", "pgstattuple", "plpgsql",
	"seg", "tablefunc", "tsm_system_rows", "tsm_system_time", "unaccent", "uuid-ossp",
}

// IsStatelessLibrary reports whether the library name is known to keep nothing of a client after DISCARD ALL, or is
// among declaredNames.
func IsStatelessLibrary(name string, declaredNames []string) bool {
	return slices.Contains(statelessLibraries, name) || slices.Contains(declaredNames, name)
}
