package workloadgen

// NamedProfiles imitate several kinds of application.
var NamedProfiles = []Profile{
	{
		// About 2% of the transactions exchange a unique value.
		Name: "billing", Seed: 1, MaxTransactionSize: 12, Skew: 1.05, ChangeCount: 800_000,
		Tables: []Table{
			{
				Name: "customer", Key: KeySerial, Unique: UniqueExpression, RowCount: 200_000, PayloadBytes: 100,
				Weight: 2, Mix: Mix{Update: 97, Insert: 1, Exchange: 2},
			},
			{Name: "invoice", Key: KeyUUID, Unique: UniquePlain, RowCount: 300_000, PayloadBytes: 100,
				HasForeignKey: true, HasSecondaryIndex: true,
				Weight: 3, Mix: Mix{Update: 60, Insert: 40, Exchange: 0.3}},
			{
				Name: "invoice_line", Key: KeyComposite, RowCount: 500_000, PayloadBytes: 40, Weight: 5,
				Mix: Mix{Update: 15, Insert: 80, Delete: 5},
			},
		},
	},
	{
		// About 5% of the transactions reassign unique values.
		Name: "queues", Seed: 2, MaxTransactionSize: 5, ChangeCount: 800_000,
		Tables: []Table{
			{Name: "job", Key: KeySerial, Unique: UniquePartial, RowCount: 20_000, PayloadBytes: 200,
				HasSecondaryIndex: true,
				Weight:            8, Mix: Mix{Update: 40, Insert: 30, Delete: 30, Reassign: 1.5}},
			{
				Name: "ranking", Key: KeySerial, Unique: UniqueDeferrable, RowCount: 20_000, Weight: 2,
				Mix: Mix{Update: 95, Exchange: 5},
			},
		},
	},
	{
		// About 1% of the transactions change a key, and 13% write a large value.
		Name: "documents", Seed: 3, MaxTransactionSize: 5, ChangeCount: 300_000,
		Tables: []Table{
			{
				Name: "document", Key: KeySerial, RowCount: 20_000, PayloadBytes: 19_000, Weight: 1,
				Mix: Mix{Update: 93, Rewrite: 3, Insert: 2.7, Delete: 1, KeyChange: 0.45},
			},
		},
	},
	{
		Name: "events", Seed: 4, MaxTransactionSize: 20, ChangeCount: 1_000_000,
		Tables: []Table{
			{Name: "scan_event", Key: KeyComposite, RowCount: 200_000, PayloadBytes: 100, RelationCount: 64,
				IsPartitioned: true, HasSecondaryIndex: true,
				Weight: 7, Mix: Mix{Insert: 100}},
			{Name: "parcel", Key: KeyText, RowCount: 300_000, PayloadBytes: 100, Weight: 3, Mix: Mix{Update: 100}},
		},
	},
	{
		Name: "single", Seed: 5, MaxTransactionSize: 1, ChangeCount: 800_000,
		Tables: []Table{
			{Name: "shipment", Key: KeySerial, RowCount: 1_000_000, PayloadBytes: 100, Weight: 1, Mix: Mix{Update: 80, Insert: 20}},
		},
	},
	{
		Name: "batches", Seed: 6, MaxTransactionSize: 3, Skew: 1.05, ChangeCount: 500_000,
		Tables: []Table{
			{Name: "account", Key: KeySerial, RowCount: 2_000_000, PayloadBytes: 40, HasBatches: true, Weight: 1, Mix: Mix{Update: 100}},
		},
	},
	{
		Name: "indexes", Seed: 7, MaxTransactionSize: 5, ChangeCount: 150_000,
		Tables: []Table{
			{
				Name: "listing", Key: KeyUUID, Unique: UniquePlain, RowCount: 200_000, PayloadBytes: 100, HasManyIndexes: true,
				Weight: 1, Mix: Mix{Update: 70, Insert: 25, Delete: 5},
			},
		},
	},
	{
		Name: "json", Seed: 8, MaxTransactionSize: 3, ChangeCount: 60_000,
		Tables: []Table{
			{
				Name: "profile", Key: KeySerial, RowCount: 10_000, PayloadBytes: 19_000, HasJSONPayload: true,
				Weight: 1, Mix: Mix{Update: 60, Rewrite: 30, Insert: 10},
			},
		},
	},
	{
		Name: "rotation", Seed: 9, MaxTransactionSize: 5, RotationInterval: 10_000, ChangeCount: 800_000,
		Tables: []Table{
			rotatingTable,
			{Name: "device", Key: KeySerial, RowCount: 200_000, PayloadBytes: 100, Weight: 2, Mix: Mix{Update: 100}},
		},
	},
}
