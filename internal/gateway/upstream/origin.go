package upstream

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"strings"
	"unique"
)

// originSQL returns the server's start time and the fields of Origin. The settings are those that a session can assign
// and the two others that change what its statements do, as hexadecimal NUL-terminated names and values in the
// database's encoding. pg_settings hides the role, the user and custom settings. A login with
// enable_seqscan = off would spend most of a second on the JIT compilation of this query.
const originSQL = `SET LOCAL statement_timeout = 0; SET LOCAL jit = off;
	WITH configured (name) AS (
		SELECT DISTINCT pg_catalog.lower(pg_catalog.split_part(pg_catalog.unnest(setconfig), '=', 1))
		FROM pg_catalog.pg_db_role_setting WHERE setrole IN (0, pg_catalog.to_regrole(pg_catalog.quote_ident(session_user)))
	), setting (name, value, is_default) AS (
		SELECT name, reset_val, source IN ('global', 'database', 'user', 'database user')
			OR name IN ('statement_timeout', 'jit') AND name IN (TABLE configured)
		FROM pg_catalog.pg_show_all_settings() WHERE source <> 'client'
			AND (context = 'user' OR name IN ('session_replication_role', 'lo_compat_privileges'))
		UNION ALL SELECT name, pg_catalog.current_setting(name), true
		FROM (SELECT name FROM configured WHERE name LIKE '%.%'
			UNION VALUES ('role'), ('session_authorization'), ('lagproof.max_staleness'), ('lagproof.min_position')) AS hidden
		WHERE 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))
			AND (name NOT LIKE 'lagproof.%' OR name IN ('lagproof.max_staleness', 'lagproof.min_position'))
	), encoded AS (
		SELECT name, is_default, pg_catalog.concat(
			pg_catalog.encode(pg_catalog.convert_to(name, pg_catalog.getdatabaseencoding()), 'hex'), '00',
			pg_catalog.encode(pg_catalog.convert_to(value, pg_catalog.getdatabaseencoding()), 'hex'), '00') AS pair
		FROM setting
	)
	SELECT ` + startTimeSQL + `, pg_catalog.string_agg(pair, '' ORDER BY name COLLATE pg_catalog."C") FILTER (WHERE is_default),
		pg_catalog.string_agg(pair, '') FILTER (WHERE NOT is_default),
		pg_catalog.to_regrole(pg_catalog.quote_ident(session_user))::pg_catalog.oid,
		pg_catalog.concat(pg_catalog.current_setting('is_superuser'), pg_catalog.pg_has_role(session_user, 10, 'MEMBER')),
		(SELECT pg_catalog.string_agg(pg_catalog.lower(name), ' ') FROM pg_catalog.pg_show_all_settings()
			WHERE name LIKE '%.%' AND context <> 'user'),
		EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D')
	FROM encoded`

const originColumnCount = 7

// Origin is what a backend took from its login. No reset changes it, and a later login of the same role can differ.
type Origin struct {
	// Defaults holds the role, the user, and the settings from ALTER ROLE and ALTER DATABASE.
	Defaults unique.Handle[string]
	Identity Identity
	// HasLoginTrigger is set if an event trigger may have assigned settings at the login.
	HasLoginTrigger bool
	// serverSettings holds the settings that the server's configuration determines.
	serverSettings unique.Handle[string]
	// restrictedNames lists the settings of loaded libraries that an ordinary session cannot assign. A server without
	// the library has them as custom settings.
	restrictedNames unique.Handle[string]
}

// Identity is the authenticated role as of a login.
type Identity struct {
	source *Copy
	// roleID tells a role from an earlier one of the same name. It differs between copies.
	roleID string
	// privileges changes with the superuser attribute, which a backend remembers for SET SESSION AUTHORIZATION.
	privileges string
}

// Matches reports whether a backend that logged in as i may serve a client that logged in as other.
func (i Identity) Matches(other Identity) bool {
	return i.privileges == other.privileges && (i.source != other.source || i.roleID == other.roleID)
}

func parseOrigin(source *Copy, values [][]byte) (Origin, error) {
	defaults, defaultsErr := hex.AppendDecode(nil, values[0])
	serverSettings, serverErr := hex.AppendDecode(nil, values[1])
	return Origin{
		Defaults: unique.Make(string(defaults)), serverSettings: unique.Make(string(serverSettings)),
		Identity:        Identity{source: source, roleID: string(values[2]), privileges: string(values[3])},
		restrictedNames: unique.Make(string(values[4])), HasLoginTrigger: string(values[5]) == "t",
	}, errors.Join(defaultsErr, serverErr)
}

func decodeSettings(encoded unique.Handle[string]) map[string]string {
	values := map[string]string{}
	for fields := strings.Split(encoded.Value(), "\x00"); len(fields) > 1; fields = fields[2:] {
		values[fields[0]] = fields[1]
	}
	return values
}

// GetDefaults returns Defaults by name.
func (o Origin) GetDefaults() map[string]string { return decodeSettings(o.Defaults) }

// FindOverrides returns the startup parameters that give a login like actual the defaults of o. The server's own
// configuration may differ, as it can after a reload.
func (o Origin) FindOverrides(actual Origin) (map[string]string, error) {
	if o.Defaults == actual.Defaults {
		return nil, nil
	}
	overrides, serverSettings, actualValues := o.GetDefaults(), decodeSettings(o.serverSettings), actual.GetDefaults()
	for name := range strings.FieldsSeq(o.restrictedNames.Value() + " " + actual.restrictedNames.Value()) {
		delete(overrides, name)
		delete(actualValues, name)
	}
	for name := range actualValues {
		_, isDefault := overrides[name]
		switch value, isKnown := serverSettings[name]; {
		case isDefault:
		case isKnown, strings.HasPrefix(name, "lagproof."):
			overrides[name] = value
		case strings.Contains(name, "."):
			// No parameter makes a custom setting undefined.
			return nil, fmt.Errorf("%s has gained a default since the login", name)
		}
	}
	maps.Copy(actualValues, decodeSettings(actual.serverSettings))
	maps.DeleteFunc(overrides, func(name, value string) bool {
		actualValue, isDefined := actualValues[name]
		return isDefined && actualValue == value
	})
	return overrides, nil
}
