package cli

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/observe/dashboard"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

func init() { registerCommand(newDashboardCommand) }

func newDashboardCommand(options *globalOptions) *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the read-only web dashboard on this machine",
		Long: "Serve the read-only web dashboard on 127.0.0.1 until interrupted, and print its address.\n" +
			"The command reads the cluster with the operator's certificate. The address contains a\n" +
			"secret that is valid only while the command runs.",
		Args: cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }()
			token := rand.Text()
			address := fmt.Sprintf("http://%s/%s/", listener.Addr(), token)
			if err := options.printResult(command, map[string]string{"url": address}, func(output io.Writer) {
				fmt.Fprintln(output, address)
			}); err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Open this address in a browser, and keep it private. Press Ctrl-C to stop.\n"+
				"If the browser is on another machine, first run there: ssh -N -L %[1]s:%[1]s THIS_HOST\n",
				listener.Addr())
			return rpc.ServeHTTP(command.Context(), listener,
				dashboard.NewHandler(session.config, session.client, session.topology, token))
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "local `port` (default: any free port)")
	return command
}
