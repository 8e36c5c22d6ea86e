package install

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

var (
	// UpgradeGateSQL defines the function that makes DDL wait for an upgrade.
	//
	//go:embed upgrade_gate.sql
	UpgradeGateSQL string
	//go:embed upgrade_begin.sql
	upgradeBeginSQL string
	//go:embed upgrade_end.sql
	upgradeEndSQL string
)

// GetUpgradeSQL returns the script that gives an installed copy, in any state, this release's objects.
var GetUpgradeSQL = sync.OnceValue(func() string {
	return strings.Join([]string{
		insertOwnObjectNames(upgradeBeginSQL),
		BuildDefinitionsSQL(control.StateCopying, 0),
		buildMisplacedObjectsFunctionSQL(),
		completeInstallSQL,
		strings.Replace(upgradeEndSQL, "{{create_triggers}}", ddl.CreateTriggersSQL, 1),
	}, "\n")
})

// GetDefinitionsDigest differs between dialects, so that a copy gets the definitions of its new version after pg_upgrade.
func GetDefinitionsDigest(version dialect.Version) string {
	return getDigestsByVersion()[min(version, dialect.Native)]
}

var getDigestsByVersion = sync.OnceValue(func() map[dialect.Version]string {
	digests := map[dialect.Version]string{}
	for version := dialect.Oldest; version <= dialect.Native; version++ {
		digests[version] = fmt.Sprintf("%x", sha256.Sum256([]byte(version.Adapt(GetUpgradeSQL()))))
	}
	return digests
})
