package workloadgen

// NamedProfiles imitate four kinds of application.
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
}
