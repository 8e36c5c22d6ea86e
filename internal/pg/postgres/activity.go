package postgres

// FormatActivity returns a FROM item with the rows of pg_stat_get_activity, on which the view pg_stat_activity is
// built, for the backends that satisfy condition. That is an expression of backend_id, for the functions
// pg_stat_get_backend_*, and must select few backends.
//
// The view searches the process array once for each backend, before it applies any condition, so its cost is quadratic
// in the number of connections.
func FormatActivity(condition string) string {
	return `(SELECT pg_stat_get_backend_pid(backend_id) FROM pg_stat_get_backend_idset() AS backend_id WHERE ` + condition +
		` OFFSET 0) AS selected (selected_pid) CROSS JOIN pg_stat_get_activity(selected_pid)`
}
