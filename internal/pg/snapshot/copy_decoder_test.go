package snapshot_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

const decodedTableSQL = `
	CREATE TABLE decoded (b bool, i2 int2, i4 int4, i8 int8, n numeric, t text, v varchar, c char(5), j json, jb jsonb,
		bytes bytea, u uuid, d date, clock time, ts timestamp, tz timestamptz);
	SELECT setseed(0.5);
	INSERT INTO decoded SELECT random() < 0.5, random() * 65000 - 32500, random() * 4e9 - 2e9, (random() - 0.5) * 10 ^ (k % 19),
		round((random() - 0.5)::numeric * 10::numeric ^ (k % 41 - 20), k % 23), chr(k % 127 + 1) || '\N' || chr(k % 500 + 1), 'é\', k % 7,
		to_json(E'a\n' || k), jsonb_build_object('k', k, 'x', E'\t'), substr(sha512(int4send(k)), 1, k % 65), md5(k::text)::uuid,
		date '2000-01-01' + ((random() - 0.3) * 10 ^ (k % 7))::int, time '00:00' + round(random() * 86400e6 / 10 ^ (k % 8)) * 10 ^ (k % 8) * interval '1 us',
		stamp, stamp
	FROM generate_series(1, 3000) AS k,
		LATERAL (SELECT timestamp '2000-01-01' + (random() - 0.3) * 10 ^ (k % 12) * interval '1 s') AS stamps (stamp);
	INSERT INTO decoded (i2, i4, i8, n, t, d, clock, ts, tz) VALUES
		(-32768, -2147483648, -9223372036854775808, 'NaN', '', 'infinity', '24:00', 'infinity', 'infinity'),
		(32767, 2147483647, 9223372036854775807, 'Infinity', '\N', '-infinity', '00:00', '-infinity', '-infinity'),
		(0, 0, 0, '-Infinity', '\.', '4714-11-24 BC', '00:00:10.1', '4714-11-24 BC', '4714-11-24 00:00+00 BC'),
		(0, 0, 0, 0, NULL, '5874897-12-31', NULL, '294276-12-31 23:59:59.999999', '0001-12-31 23:59:59.5+00 BC'),
		(0, 0, 0, 0.000, NULL, '0001-01-01', NULL, '1999-12-31 23:59:59.999999', '0001-01-01 00:00+00'),
		(0, 0, 0, 1e100, NULL, '0001-12-31 BC', NULL, NULL, NULL), (0, 0, 0, -1e-100, NULL, NULL, NULL, NULL, NULL);
	INSERT INTO decoded DEFAULT VALUES`

type writerFunc func([]byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }

func TestCopyDecoderReturnsTheServersText(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), decodedTableSQL)
	conn, err := postgres.Connect(t.Context(), postgres.Database{DSN: server.DSN()}, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)
	tables, err := catalog.LoadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	require.Equal(t, snapshot.CopyBinary, snapshot.ChooseCopyFormat(tables[0]))
	collect := func(rows *[]string) snapshot.RowHandler {
		return func(values []change.Value) error {
			*rows = append(*rows, fmt.Sprintf("%q", values))
			return nil
		}
	}
	require.NoError(t, snapshot.Read(t.Context(), conn, tables[0], func(reader *snapshot.Reader) error {
		for _, tuples := range []snapshot.Range{snapshot.WholeTable, {Start: 3, End: 260}, {End: 1}} {
			var expected []string
			require.NoError(t, reader.ReadTuples(t.Context(), tuples, collect(&expected)))
			rowCount, err := reader.CountTuples(t.Context(), tuples)
			require.NoError(t, err)
			require.Len(t, expected, int(rowCount))
			for _, format := range []snapshot.CopyFormat{snapshot.CopyBinary, snapshot.CopyText} {
				var decoded []string
				decoder := snapshot.NewCopyDecoder(reader.Columns, format)
				require.NoError(t, reader.CopyRange(t.Context(), tuples, format, writerFunc(func(data []byte) error {
					return decoder.DecodeRow(data, collect(&decoded))
				})))
				require.Len(t, decoded, len(expected))
				for index := range expected {
					require.Equal(t, expected[index], decoded[index], format)
				}
			}
		}
		return nil
	}))
}

func TestCopyDecoderRefusesAnIncompleteRow(t *testing.T) {
	t.Parallel()
	const header = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	columns := []catalog.Column{{TypeOID: 23}, {TypeOID: 25}}
	for format, rows := range map[snapshot.CopyFormat][]string{
		snapshot.CopyText: {"1\n", "1\ta", "1\ta\tb\n", "1\t\\x\n", "1\t\\\n"},
		snapshot.CopyBinary: {
			"\x00\x02", header, header + "\x00\x02\xff\xff\xff\xff", header + "\x00\x02\x00\x00\x00\x01a\xff\xff\xff\xff",
			header + "\x00\x02\xff\xff\xff\xff\x00\x00\x00\x02a", header + "\x00\x02\xff\xff\xff\xff\xff\xff\xff\xffa",
		},
	} {
		for _, row := range rows {
			err := snapshot.NewCopyDecoder(columns, format).DecodeRow([]byte(row), func([]change.Value) error { return nil })
			require.Error(t, err, "%s row %q", format, row)
		}
	}
}
