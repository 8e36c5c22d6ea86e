package postgres

// Backends is a FROM item with a backend_id for each backend of the server, for the functions pg_stat_get_backend_*. Its
// cost is linear in the number of connections: 2 ms at 9,000. The same function in FROM takes three times as long.
const Backends = "(SELECT pg_stat_get_backend_idset()) AS backend (backend_id)"

// FormatActivity returns a FROM item with the rows of pg_stat_get_activity, on which the view pg_stat_activity is
// built, for the Backends that satisfy condition. Each of them costs a search of all backends, so it returns only the
// 256 with the oldest transactions.
//
// The view makes that search for every backend before it applies any condition, which takes 44 ms at 9,000 connections.
func FormatActivity(condition string) string {
	return "(SELECT pg_stat_get_backend_pid(backend_id) FROM " + Backends + " WHERE " + condition +
		" ORDER BY pg_stat_get_backend_xact_start(backend_id) LIMIT 256) AS selected (selected_pid)" +
		" CROSS JOIN pg_stat_get_activity(selected_pid)"
}
