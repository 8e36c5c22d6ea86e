package change

import "fmt"

// MissingColumnError reports a column that the next transaction of the log has and a copy lacks.
type MissingColumnError struct {
	Table  TableName
	Column string
}

func (e *MissingColumnError) Error() string {
	return fmt.Sprintf("column %q of table %s is in the log but does not exist on this copy", e.Column, e.Table)
}
