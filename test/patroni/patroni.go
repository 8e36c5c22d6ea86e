// Package patroni runs a primary and a synchronous standby under Patroni, for tests.
package patroni

import (
	"context"
	"crypto/rand"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"text/template"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/process"
)

// unprivilegedID is the user and group "nobody". Patroni refuses to run as root.
const unprivilegedID = 65534

//go:embed patroni.yaml
var configTemplate string

// Cluster is two Patroni members and their etcd server.
type Cluster struct {
	// DSN selects whichever member is primary.
	DSN             string
	dataDirectories []string
	apiAddress      string
}

// Start returns before the members are ready.
func Start(t *testing.T) *Cluster {
	// t.TempDir is not accessible to the unprivileged user.
	directory, err := os.MkdirTemp("", "lagproof-patroni-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	cluster, password, etcdAddress := &Cluster{}, rand.Text(), startEtcd(t)
	addresses := []string{hosttest.ReserveAddress(t), hosttest.ReserveAddress(t)}
	for index, address := range addresses {
		name := fmt.Sprint("member", index)
		cluster.dataDirectories = append(cluster.dataDirectories, filepath.Join(directory, name))
		cluster.apiAddress = hosttest.ReserveAddress(t)
		startMember(t, directory, map[string]string{
			"Name": name, "Address": address, "APIAddress": cluster.apiAddress, "EtcdAddress": etcdAddress,
			"Password":      password,
			"DataDirectory": cluster.dataDirectories[index], "BinDirectory": pgtest.GetBinDirectory(t, 15),
		})
	}
	cluster.DSN = pgserver.FormatDSN(pgserver.Superuser, password, "postgres", addresses...)
	return cluster
}

func startEtcd(t *testing.T) (clientAddress string) {
	clientURLs, peerURLs := []url.URL{{Scheme: "http", Host: hosttest.ReserveAddress(t)}}, []url.URL{
		{Scheme: "http", Host: hosttest.ReserveAddress(t)},
	}
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.UnsafeNoFsync = t.TempDir(), "fatal", true
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls =
		clientURLs, clientURLs, peerURLs, peerURLs
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return clientURLs[0].Host
}

func startMember(t *testing.T, directory string, values map[string]string) {
	var configuration strings.Builder
	require.NoError(t, template.Must(template.New("").Parse(configTemplate)).Execute(&configuration, values))
	command := exec.Command("patroni")
	command.Dir = directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + directory, "PATRONI_CONFIGURATION=" + configuration.String(),
	}
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(directory, unprivilegedID, unprivilegedID))
		command.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID},
		}
	}
	logPath := values["DataDirectory"] + ".log"
	member, err := process.Start(command, logPath, syscall.SIGTERM)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(process.ReadLogTail(logPath, 6000))
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		member.Stop(ctx, syscall.SIGTERM)
	})
}

// AddPermanentSlot makes Patroni copy a logical slot to the standby.
func (c *Cluster) AddPermanentSlot(t *testing.T, name string) {
	c.callAPI(t, http.MethodPatch,
		"/config",
		fmt.Sprintf(`{"slots": {%q: {"type": "logical", "database": "postgres", "plugin": "pgoutput"}}}`, name))
}

// CanFailOver reports whether etcd names a synchronous standby, which is the only member that Patroni promotes.
func (c *Cluster) CanFailOver(t *testing.T) bool {
	return strings.Contains(c.callAPI(t, http.MethodGet, "/cluster", ""), `"sync_standby"`)
}

func (c *Cluster) callAPI(t *testing.T, method, path, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.apiAddress+path,
		strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(content))
	return string(content)
}

// CrashPrimary ends the primary's server without a checkpoint. Patroni then promotes the standby.
func (c *Cluster) CrashPrimary(t *testing.T) {
	dataDirectory := pgtest.QueryValue[string](t, c.DSN, "SHOW data_directory")
	require.Contains(t, c.dataDirectories, dataDirectory)
	content, err := os.ReadFile(filepath.Join(dataDirectory, "postmaster.pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.Fields(string(content))[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGQUIT))
}
