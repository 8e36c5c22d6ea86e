package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// instance is one run of the embedded etcd server.
type instance struct {
	keyspace
	server *etcdserver.EtcdServer
	// peerCommonNames are the certificates that server accepts from the peers that it dials.
	peerCommonNames []string
}

// startInstance starts etcd on directory. initialCluster is used only if directory is empty.
func startInstance(
	environment *host.Environment, directory string, mode startMode, initialCluster string,
) (*instance, error) {
	initialPeerURLs, err := types.NewURLsMap(initialCluster)
	if err != nil {
		return nil, fmt.Errorf("parse the etcd peer addresses: %w", err)
	}
	if err := checkDatabase(directory); err != nil {
		return nil, err
	}
	peerCommonNames, err := listPeerCommonNames(environment)
	if err != nil {
		return nil, err
	}
	serverConfig := buildServerConfig(environment)
	serverConfig.PeerTLSInfo.AllowedCNs = peerCommonNames
	serverConfig.DataDir, serverConfig.InitialPeerURLsMap = directory, initialPeerURLs
	serverConfig.NewCluster, serverConfig.ForceNewCluster = mode == startNewCluster, mode == startSingleMember
	server, err := etcdserver.NewServer(serverConfig)
	if err != nil {
		return nil, fmt.Errorf("start etcd (%s): %w", mode, err)
	}
	server.Start()
	client := v3client.New(server)
	return &instance{keyspace: keyspace{client: client}, server: server, peerCommonNames: peerCommonNames}, nil
}

// listPeerCommonNames returns the common names of the coordinators' valid certificates. etcd's dialer has no other
// means of revocation, and reads the list only when it starts.
func listPeerCommonNames(environment *host.Environment) ([]string, error) {
	var nodeNames []string
	for _, node := range environment.Config.SelectNodes(config.RoleCoordinator, "", "") {
		nodeNames = append(nodeNames, node.Name)
	}
	return environment.Identity.ListValidCommonNames(nodeNames)
}

// isPeerListOutdated reports whether a coordinator's certificate was revoked after the instance had started.
func (i *instance) isPeerListOutdated(environment *host.Environment) bool {
	commonNames, err := listPeerCommonNames(environment)
	return err == nil && !slices.Equal(commonNames, i.peerCommonNames)
}

// buildServerConfig replaces package embed, which cannot set the source address of peer connections.
// StrictReconfigCheck stays off: it delays every change until all peers have been connected for
// 5 s, and members here join as learners, which already protects the quorum.
func buildServerConfig(environment *host.Environment) etcdconfig.ServerConfig {
	node, logger := environment.Node, newEtcdLogger(environment.Logger)
	listenAddress := node.GetListenAddress(node.EtcdPeerAddress)
	peerTLS := buildPeerTLS(environment)
	peerTLS.LocalAddr = listenAddress[:strings.LastIndexByte(listenAddress, ':')]
	return etcdconfig.ServerConfig{
		Name:                node.Name,
		PeerURLs:            types.URLs{*getPeerURL(node)},
		PeerTLSInfo:         *peerTLS,
		InitialClusterToken: hex.EncodeToString(environment.Identity.DeriveKey("etcd cluster token")),
		MaxLearners:         len(environment.Config.SelectNodes(config.RoleCoordinator, "", "")),

		TickMs:                     100,
		ElectionTicks:              10,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:           etcdserver.DefaultSnapshotCount,
		SnapshotCatchUpEntries:  etcdserver.DefaultSnapshotCatchUpEntries,
		MaxSnapFiles:            2,
		MaxWALFiles:             2,
		AutoCompactionMode:      v3compactor.ModeRevision,
		AutoCompactionRetention: 1000,
		MaxTxnOps:               128,
		MaxRequestBytes:         2 << 20,

		DowngradeCheckTime:   time.Minute,
		WarningApplyDuration: time.Second,
		V2Deprecation:        etcdconfig.V2DeprDefault,
		ServerFeatureGate:    features.NewDefaultServerFeatureGate(node.Name, logger),
		Logger:               logger,
	}
}

// servePeers accepts connections from the other members until ctx ends.
func (i *instance) servePeers(ctx context.Context, environment *host.Environment) error {
	listenURL := url.URL{Scheme: "https", Host: environment.Node.GetListenAddress(environment.Node.EtcdPeerAddress)}
	listener, err := rafthttp.NewListener(listenURL, buildPeerTLS(environment))
	if err != nil {
		return fmt.Errorf("listen on etcd_peer_address: %w", err)
	}
	return rpc.ServeHTTP(
		ctx, listener, environment.Identity.RefuseRevoked(etcdhttp.NewPeerHandler(i.server.Logger(), i.server)),
	)
}

func (i *instance) close() {
	_ = i.client.Close()
	// Stop would wait for a leadership transfer, for 7 s if the peers are stopping too.
	i.server.HardStop()
}

func (i *instance) hasLeader() bool {
	return i.server.Leader() != 0
}

func (i *instance) isLeader() bool {
	return i.server.Leader() == i.server.MemberID()
}

func buildPeerTLS(environment *host.Environment) *transport.TLSInfo {
	// A certificate identifies a peer whatever address it is reached at or connects from. Every node
	// certificate names localhost.
	return &transport.TLSInfo{
		CertFile:            environment.Identity.CertificateFile,
		KeyFile:             environment.Identity.KeyFile,
		TrustedCAFile:       environment.Identity.AuthorityFile,
		ClientCertAuth:      true,
		SkipClientSANVerify: true,
		ServerName:          "localhost",
		MinVersion:          tls.VersionTLS13,
	}
}

// newEtcdLogger forwards etcd's errors to logger.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	output := slog.NewLogLogger(logger.With("component", "etcd").Handler(), slog.LevelWarn).Writer()
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(output), zapcore.ErrorLevel))
}

func getPeerURL(node config.Node) *url.URL {
	return &url.URL{Scheme: "https", Host: cmp.Or(node.EtcdAdvertisedPeerAddress, node.EtcdPeerAddress)}
}

func formatInitialCluster(nodes []config.Node) string {
	entries := make([]string, len(nodes))
	for index, node := range nodes {
		entries[index] = node.Name + "=" + getPeerURL(node).String()
	}
	return strings.Join(entries, ",")
}
