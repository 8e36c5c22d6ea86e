package workloadgen

import (
	"crypto/md5"
	"fmt"
	"strconv"
	"strings"
)

// parentRowCount is the number of rows that foreign keys refer to.
const parentRowCount = 1000

var manyIndexes = []string{
	"(amount)", "(updated_at)", "(parent_id)", "(parent_id, amount DESC)", "(is_active, updated_at) INCLUDE (amount)",
	"(updated_at) WHERE NOT is_active", "(round(amount), id)", "USING hash (id)", "USING brin (updated_at)",
	"USING gin ((ARRAY[parent_id, parent_id / 10 + 1000, amount::integer % 100 + 2000]))",
	"USING gin (to_tsvector('simple', 'invoice ' || parent_id::text || ' for ' || amount::text))",
}

// A row has a number, from which its key follows. Its code is a number too, and distinct codes never conflict.

func (t Table) getKeyColumns() string {
	if t.Key == KeyComposite || t.Key == KeyPeriod {
		return "region, id"
	}
	return "id"
}

func (t Table) getKeyDefinition() string {
	switch t.Key {
	case KeyUUID:
		return "id uuid NOT NULL"
	case KeyText:
		return "id text NOT NULL"
	case KeyComposite, KeyPeriod:
		return "region integer NOT NULL, id bigint NOT NULL"
	default:
		return "id bigint NOT NULL"
	}
}

// getKeyExpression returns the key of the row with the number n, as formatKey does.
func (t Table) getKeyExpression() string {
	switch t.Key {
	case KeyUUID:
		return "md5(n::text)::uuid"
	case KeyText:
		return "'key-' || left(md5(n::text), 16)"
	case KeyComposite:
		return "n % 50, n / 50"
	case KeyPeriod:
		return "0, n"
	default:
		return "n"
	}
}

func (t Table) formatKey(number int) string {
	switch t.Key {
	case KeyUUID:
		return fmt.Sprintf("'%x'", md5.Sum([]byte(strconv.Itoa(number))))
	case KeyText:
		return fmt.Sprintf("'key-%.8x'", md5.Sum([]byte(strconv.Itoa(number))))
	case KeyComposite:
		return fmt.Sprintf("%d, %d", number%50, number/50)
	case KeyPeriod:
		return fmt.Sprintf("(TABLE %s_period), %d", t.Name, number)
	default:
		return strconv.Itoa(number)
	}
}

func (t Table) getCodeType() string {
	switch t.Unique {
	case UniqueExpression:
		return "text"
	case UniqueExclusion:
		return "int8range"
	default:
		return "bigint"
	}
}

// formatCode converts an integer expression to the type of the column "code".
func (t Table) formatCode(code any) string {
	switch t.Unique {
	case UniqueExpression:
		return fmt.Sprintf("'Code' || %v", code)
	case UniqueExclusion:
		return fmt.Sprintf("int8range(%[1]v * 10, %[1]v * 10 + 10)", code)
	default:
		return fmt.Sprint(code)
	}
}

// formatPayload returns hexadecimal digits that depend on the integer expression seed and that do not compress.
func (t Table) formatPayload(seed any) string {
	const digestLength = 128
	switch {
	case t.PayloadBytes == 0:
		return "NULL"
	case t.HasJSONPayload:
		// A field has about 50 bytes.
		return fmt.Sprintf("(SELECT jsonb_object_agg('field' || field, encode(substr(part, field * 16, 16), 'hex')) FROM "+
			"(SELECT substr(bytes, (1 + %v::bigint * 7919 %% 1000000)::int, %d) AS part FROM noise OFFSET 0) AS parts, "+
			"generate_series(1, %d) AS field)", seed, t.PayloadBytes/2, t.PayloadBytes/50)
	case t.PayloadBytes <= 2*digestLength:
		return fmt.Sprintf("left(encode(sha512(int8send(%[1]v)) || sha512(int8send(-(%[1]v))), 'hex'), %[2]d)",
			seed, t.PayloadBytes)
	default:
		return fmt.Sprintf(
			"(SELECT encode(substr(bytes, (1 + %v::bigint * 7919 %% 1000000)::int, %d), 'hex') FROM noise)", seed,
			t.PayloadBytes/2,
		)
	}
}

// getFamilySize returns the number of tables that statements name.
func (t Table) getFamilySize() int {
	if t.IsPartitioned {
		return 1
	}
	return max(1, t.RelationCount)
}

func (t Table) getMemberName(memberIndex int) string {
	if t.getFamilySize() == 1 {
		return t.Name
	}
	return fmt.Sprintf("%s_%d", t.Name, memberIndex)
}

// ListSetUpStatements returns the statements that create and fill the schema. Each is a transaction of its own.
func (p Profile) ListSetUpStatements() []string {
	statements := []string{
		"CREATE TABLE parent (id integer PRIMARY KEY)",
		fmt.Sprintf("INSERT INTO parent SELECT generate_series(0, %d)", parentRowCount-1),
		// substr reads only the requested part of an uncompressed bytea.
		"CREATE TABLE noise (id integer PRIMARY KEY, bytes bytea); ALTER TABLE noise ALTER bytes SET STORAGE EXTERNAL",
		"INSERT INTO noise SELECT 1, string_agg(sha512(int8send(n)), '') FROM generate_series(1, 16000) AS n",
	}
	for _, table := range p.Tables {
		for memberIndex := range table.getFamilySize() {
			statements = append(statements, table.listSetUpStatements(memberIndex)...)
		}
	}
	return statements
}

func (t Table) listSetUpStatements(memberIndex int) []string {
	name := t.getMemberName(memberIndex)
	columns := []string{t.getKeyDefinition(), "code " + t.getCodeType() + " NOT NULL", "parent_id integer NOT NULL",
		"amount numeric(14, 2) NOT NULL", "is_active boolean NOT NULL", "updated_at timestamptz NOT NULL",
		map[bool]string{false: "payload text", true: "payload jsonb"}[t.HasJSONPayload]}
	if t.Key != KeyNone {
		columns = append(columns, "PRIMARY KEY ("+t.getKeyColumns()+")")
	}
	if t.HasForeignKey && t.RelationCount <= 200 {
		columns = append(columns, "FOREIGN KEY (parent_id) REFERENCES parent")
	}
	var indexes []string
	switch t.Unique {
	case UniquePlain:
		columns = append(columns, "UNIQUE (code)")
	case UniqueDeferrable:
		columns = append(columns, "UNIQUE (code) DEFERRABLE INITIALLY DEFERRED")
	case UniqueExclusion:
		columns = append(columns, "EXCLUDE USING gist (code WITH &&)")
	case UniquePartial:
		indexes = append(indexes, "CREATE UNIQUE INDEX ON "+name+" (code) WHERE is_active")
	case UniqueExpression:
		indexes = append(indexes, "CREATE UNIQUE INDEX ON "+name+" (lower(code))")
	}
	if t.HasSecondaryIndex {
		indexes = append(indexes, "CREATE INDEX ON "+name+" (parent_id, updated_at)")
	}
	for index := 0; t.HasManyIndexes && index < len(manyIndexes); index++ {
		indexes = append(indexes, "CREATE INDEX ON "+name+" "+manyIndexes[index])
	}
	setIdentity := func(relation string) string {
		if t.Key != KeyNone {
			return ""
		}
		return "; ALTER TABLE " + relation + " REPLICA IDENTITY FULL"
	}
	create := "CREATE TABLE " + name + " (" + strings.Join(columns, ", ") + ")"
	if t.IsPartitioned {
		create += " PARTITION BY HASH (id)"
	} else if t.Key == KeyPeriod {
		create += fmt.Sprintf(" PARTITION BY LIST (region); CREATE TABLE %[1]s_0 PARTITION OF %[1]s FOR VALUES IN (0); "+
			"CREATE TABLE %[1]s_period (period integer PRIMARY KEY); INSERT INTO %[1]s_period VALUES (0)", name)
	}
	statements := []string{strings.Join(append([]string{create}, indexes...), "; ") + setIdentity(name)}
	for remainder := 0; t.IsPartitioned && remainder < t.RelationCount; remainder++ {
		partition := fmt.Sprintf("%s_%d", name, remainder)
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s PARTITION OF %s FOR VALUES WITH (MODULUS %d, "+
			"REMAINDER %d)%s",
			partition, name, t.RelationCount, remainder, setIdentity(partition)))
	}
	return append(statements, fmt.Sprintf(
		"INSERT INTO %s SELECT %s, %s, n %% %d, 0, true, now(), %s FROM generate_series(%d, %d::bigint, %d) AS n",
		name, t.getKeyExpression(), t.formatCode("n"), parentRowCount, t.formatPayload("n"), memberIndex, t.RowCount-1,
		t.getFamilySize()))
}

// ListRotatingTables returns the tables whose partitions the clients create and drop.
func (p Profile) ListRotatingTables() (names []string) {
	for _, table := range p.Tables {
		if table.Key == KeyPeriod {
			names = append(names, table.Name)
		}
	}
	return names
}

// GetDigestQuery returns a select list item that summarizes the rows of every table in one snapshot.
func (p Profile) GetDigestQuery() string {
	var parts []string
	for _, table := range p.Tables {
		for memberIndex := range table.getFamilySize() {
			parts = append(parts, fmt.Sprintf(
				"(SELECT count(*) || '/' || sum(hashtextextended(stored::text, 0)) FROM %s AS stored)",
				table.getMemberName(memberIndex)))
		}
	}
	return "SELECT md5(concat_ws(' ', " + strings.Join(parts, ", ") + "))"
}
