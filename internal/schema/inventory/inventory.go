// Package inventory lists the schema objects of a copy, and compares two such lists.
package inventory

import (
	"context"
	_ "embed"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// Endpoint returns the Inventory of an agent's database.
const Endpoint rpc.Endpoint[Request, Inventory] = "/schema/inventory"

var (
	//go:embed inventory.sql
	inventorySQL string
	//go:embed inventory_properties.sql
	inventoryPropertiesSQL string
	//go:embed inventory_details.sql
	inventoryDetailsSQL string
)

// propertiesUnreadable is a value of Inventory.Properties that equals no value.
const propertiesUnreadable = "hidden from lagproof's role"

// Inventory describes the schema objects of one copy. It covers what verification does not, and so detects DDL
// that was not captured.
type Inventory struct {
	// Version is local to the copy, and changes with its catalog.
	Version string `json:"Version"`
	// Objects is keyed by names such as "index public.shipment_status".
	Objects map[string]ObjectDescription `json:"Objects"`
	// Properties holds, by name, the further objects and properties whose difference can be accepted.
	Properties map[string][]byte `json:"properties"`
}

// ObjectDescription holds bytes, because the text of a SQL_ASCII database need not be UTF-8.
type ObjectDescription struct {
	// Properties have the same text on every server version.
	Properties []byte `json:"Properties"`
	// Definition holds the object's expressions, if any, for lagproof.is_same_definition.
	Definition []byte `json:"Definition"`
}

// Request is the request of Endpoint.
type Request struct {
	// KnownVersion, if it is current, omits Objects from the response.
	KnownVersion string `json:"KnownVersion"`
	// LockTimeout bounds each wait for a table whose definitions are printed. It is 0 for no limit.
	LockTimeout time.Duration `json:"LockTimeout"`
}

// Register serves Endpoint.
func Register(environment *host.Environment) { agent.HandleRequest(environment, Endpoint, Load) }

// Load reads the Inventory of the database of connection.
func Load(ctx context.Context, connection *pgx.Conn, request Request) (result Inventory, err error) {
	// The version is read first, so that a concurrent change is loaded again by the next call.
	catalogVersion, err := catalog.ReadSchemaVersion(ctx, connection)
	if err != nil {
		return Inventory{}, err
	}
	result.Version = catalogVersion
	if result.Version == request.KnownVersion {
		return result, nil
	}
	options := pgx.TxOptions{BeginQuery: agent.FormatBeginSQL(request.LockTimeout)}
	err = pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		return result.ReadObjects(ctx, transaction)
	})
	if err != nil {
		return Inventory{}, err
	}
	return result, nil
}

// ReadObjects sets Objects and Properties.
func (i *Inventory) ReadObjects(ctx context.Context, transaction pgx.Tx) error {
	i.Objects, i.Properties = map[string]ObjectDescription{}, map[string][]byte{}
	// An unquoted name can be a keyword of the server that parses the definition.
	_, err := transaction.Exec(ctx, "SET LOCAL quote_all_identifiers = on")
	var name, properties, definition string
	if err == nil {
		rows, _ := transaction.Query(ctx, catalog.ExpandSQL(inventorySQL), dialect.Adapter)
		_, err = pgx.ForEachRow(rows, []any{&name, &properties, &definition}, func() error {
			i.Objects[strings.ToValidUTF8(name, "?")] = ObjectDescription{
				Properties: []byte(properties), Definition: []byte(definition),
			}
			return nil
		})
	}
	if err == nil {
		query := "(" + inventoryPropertiesSQL + ") UNION ALL (" + inventoryDetailsSQL + ")"
		rows, _ := transaction.Query(ctx, catalog.ExpandSQL(query), dialect.Adapter, propertiesUnreadable)
		_, err = pgx.ForEachRow(rows, []any{&name, &properties}, func() error {
			i.Properties[strings.ToValidUTF8(name, "?")] = []byte(properties)
			return nil
		})
	}
	if err == nil {
		_, err = transaction.Exec(ctx, "SET LOCAL quote_all_identifiers = off")
	}
	if err != nil {
		return fmt.Errorf("list schema objects: %w", err)
	}
	return nil
}
