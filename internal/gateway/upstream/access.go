package upstream

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

// maxRolesPerQuery keeps accessRulesSQL below monitorTimeout if each role has a rule of its own.
const maxRolesPerQuery = 64

// accessRulesSQL returns the TCP rules for the roles $1 and this database in the server's order. $2 is ruleFile.rules. A
// superuser is no implicit member of a group, so it cannot use pg_has_role.
const accessRulesSQL = `
	WITH rule AS MATERIALIZED (
		SELECT * FROM json_populate_recordset(NULL::pg_hba_file_rules, $2::text::json) WITH ORDINALITY
		WHERE type <> 'local' AND auth_method IS NOT NULL
	), client AS MATERIALIZED (
		SELECT role_name, ARRAY(
			WITH RECURSIVE membership (oid) AS (
				SELECT oid FROM pg_roles WHERE rolname = role_name::name
				UNION SELECT roleid FROM pg_auth_members JOIN membership ON member = membership.oid
			) SELECT pg_get_userbyid(oid)::text FROM membership) AS group_names
		FROM unnest($1::text[]) AS role_name
	)
	SELECT role_name, line_number, type, coalesce(address, ''), coalesce(netmask, ''), auth_method,
		coalesce(options::text ~ 'clientcert=', false)
	FROM client, rule
	WHERE EXISTS (SELECT FROM unnest(user_name) AS name WHERE CASE
			WHEN name LIKE '+%' THEN substr(name, 2) = ANY (group_names)
			WHEN name LIKE '/%' THEN role_name ~ substr(name, 2)
			ELSE name IN ('all', role_name) END)
		AND EXISTS (SELECT FROM unnest(database) AS name WHERE CASE
			WHEN name = 'sameuser' THEN current_database() = role_name
			WHEN name IN ('samerole', 'samegroup') THEN current_database() = ANY (group_names)
			WHEN name LIKE '/%' THEN current_database() ~ substr(name, 2)
			ELSE name IN ('all', current_database()) END)
	ORDER BY ordinality`

// Client is what pg_hba.conf knows about a client.
type Client struct {
	Role        string
	Address     netip.Addr
	IsEncrypted bool
}

type accessRule struct {
	RoleName                       string
	LineNumber                     int
	Type, Address, Netmask, Method string
	RequiresCertificate            bool
}

// CheckAccess returns a *LoginError unless pg_hba.conf would let client log in directly with a password.
func (c *Copy) CheckAccess(ctx context.Context, client Client) error {
	ruleSets, err := c.accessRules.readForRole(ctx, strings.ToValidUTF8(client.Role, "?"), c.readAccessRules)
	for index := 0; err == nil && index < len(ruleSets); index++ {
		err = checkRules(ctx, ruleSets[index], client)
	}
	return err
}

// readAccessRules returns the rules of each role in each of the rule sets that must admit a client.
func (c *Copy) readAccessRules(ctx context.Context, roleNames []string) (map[string][][]accessRule, error) {
	ruleSets, err := c.readRuleSets(ctx)
	if err != nil {
		return nil, err
	}
	rulesByRole := map[string][][]accessRule{}
	for _, name := range roleNames {
		rulesByRole[name] = make([][]accessRule, len(ruleSets))
	}
	for index, ruleSet := range ruleSets {
		for chunk := range slices.Chunk(roleNames, maxRolesPerQuery) {
			var rules []accessRule
			if err := c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
				rows, _ := connection.Query(ctx, accessRulesSQL, chunk, ruleSet)
				rules, err = pgx.CollectRows(rows, pgx.RowToStructByPos[accessRule])
				return err
			}); err != nil {
				return nil, fmt.Errorf("apply the rules of pg_hba.conf: %w", err)
			}
			for _, rule := range rules {
				if sets := rulesByRole[rule.RoleName]; sets != nil {
					sets[index] = append(sets[index], rule)
				}
			}
		}
	}
	return rulesByRole, nil
}

func checkRules(ctx context.Context, rules []accessRule, client Client) error {
	subject := fmt.Sprintf("host %q, user %q", client.Address, client.Role)
	index := slices.IndexFunc(rules, func(rule accessRule) bool { return rule.appliesTo(ctx, client) })
	switch {
	case index < 0:
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, "no pg_hba.conf entry for " + subject}
	case rules[index].Method == "reject":
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, "pg_hba.conf rejects connection for " + subject}
	case !rules[index].acceptsPassword():
		return &LoginError{pgerrcode.InvalidAuthorizationSpecification, fmt.Sprintf("line %d of pg_hba.conf requires "+
			"an authentication "+
			"for %s that the gateway cannot perform; see gateway.allowed_networks", rules[index].LineNumber, subject)}
	default:
		return nil
	}
}

func (r accessRule) acceptsPassword() bool {
	return !r.RequiresCertificate && slices.Contains([]string{"trust", "scram-sha-256", "md5", "password"}, r.Method)
}

func (r accessRule) appliesTo(ctx context.Context, client Client) bool {
	if r.Type == "hostgssenc" || r.Type == "hostssl" && !client.IsEncrypted ||
		r.Type == "hostnossl" && client.IsEncrypted {
		return false
	}
	switch network, err := netip.ParseAddr(r.Address); {
	case r.Address == "all":
		return true
	case r.Address == "samehost", r.Address == "samenet":
		// Only the server knows its interfaces, so such a rule can deny access but not grant it.
		return !r.acceptsPassword()
	case err != nil:
		return hasHostName(ctx, client.Address, strings.ToLower(r.Address))
	default:
		mask, _ := netip.ParseAddr(r.Netmask)
		subnet := net.IPNet{IP: network.AsSlice(), Mask: mask.AsSlice()}
		return subnet.Contains(client.Address.AsSlice())
	}
}

// hasHostName requires a reverse and a forward lookup to agree, as PostgreSQL does. A pattern with a leading period is
// a suffix.
func hasHostName(ctx context.Context, address netip.Addr, pattern string) bool {
	names, _ := net.DefaultResolver.LookupAddr(ctx, address.String())
	return slices.ContainsFunc(names, func(name string) bool {
		name = strings.ToLower(strings.TrimSuffix(name, "."))
		if name != pattern && (!strings.HasPrefix(pattern, ".") || !strings.HasSuffix(name, pattern)) {
			return false
		}
		addresses, _ := net.DefaultResolver.LookupHost(ctx, name)
		return slices.Contains(addresses, address.String())
	})
}
