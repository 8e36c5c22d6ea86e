package control

import (
	"context"
	"encoding/json"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxPreservedKeys bounds the rows that a replica reads for one marker.
const maxPreservedKeys = 1000

// PreserveRows makes every replica copy its rows with keysByTable to its quarantine before it applies any later
// change. querier is a connection to the primary outside a transaction.
func PreserveRows(
	ctx context.Context, querier postgres.Querier, keysByTable map[change.TableName][]change.Tuple,
) error {
	for table, tableKeys := range keysByTable {
		for keys := range slices.Chunk(tableKeys, maxPreservedKeys) {
			payload, err := json.Marshal(change.PreservePayload{Table: table, Keys: keys})
			if err == nil {
				err = EmitMarker(ctx, querier, NewMarker(change.MarkerPreserve, payload))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
