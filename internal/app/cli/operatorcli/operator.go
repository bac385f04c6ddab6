package operatorcli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
)

func newOperatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "operator",
		Short: "Manage one operator's keys and machines in a real network",
		Long: `Manage one operator's keys and machines. GROUP is hop1 to hop5, mailbox or moderation; one operator
runs both hop5 and mailbox. Operators exchange only the files in public/. See docs/operations.md.`,
		Example: "  hush operator setup --dir ./hush operator.toml\n  hush operator publish --dir ./hush hop2",
	}
	command.AddCommand(newSetupCommand(), newInitCommand(), newGenesisCommand(), newSignCommand(), newBundleCommand(),
		newPublishCommand(), newSyncCommand(), newBackupCommand(), newRestoreCommand(), newExportKeysCommand(), newImportKeysCommand())
	return command
}

func addDeploymentFlag(command *cobra.Command) *provision.Deployment {
	deployment := new(provision.Deployment)
	addRequiredFlag(command, (*string)(deployment), "dir", "the operator's `directory`")
	return deployment
}

func addAdminFlag(command *cobra.Command, usage string) *string {
	return command.Flags().String("admin-address", provision.DefaultAdminAddress, usage)
}

// bindOperator adds --dir, and makes command call run with the operator that its first argument names.
func bindOperator(command *cobra.Command, run func(deployment provision.Deployment, operator directory.Operator, remaining []string) error) *cobra.Command {
	deployment := addDeploymentFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		operator, err := directory.ParseOperator(arguments[0])
		if err != nil {
			return err
		}
		return run(*deployment, operator, arguments[1:])
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init GROUP HOST...", Short: "Generate an identity key, and a first topology for the given hosts",
		Example: "  hush operator init --dir ./hush hop2 --control-replicas 5 mix{1..5}.example.org", Args: cobra.MinimumNArgs(2),
	}
	var shape provision.Shape
	addShapeFlags(command.Flags(), &shape)
	firstPort := command.Flags().Uint16("first-port", provision.DefaultFirstPort, "each host's first `port`")
	return bindOperator(command, func(deployment provision.Deployment, operator directory.Operator, remaining []string) error {
		hosts, err := provision.ParseHosts([]byte(strings.Join(remaining, "\n")))
		if err != nil {
			return err
		}
		if err := shape.Validate(); err != nil {
			return err
		}
		topology := shape.BuildTopology(operator)
		if err := provision.AssignAddresses(topology, provision.NewHostAllocator(hosts, *firstPort)); err != nil {
			return err
		}
		if err := deployment.InitializeOperator(topology); err != nil {
			return err
		}
		if len(topology.Nodes) != len(hosts) {
			command.PrintErrf("warning: the topology has %d nodes, and the host count is %d\n", len(topology.Nodes), len(hosts))
		}
		fmt.Fprintf(command.OutOrStdout(), "Keep %s secret, and back it up.\nReview %s.\nSend %s to the other operators.\n",
			deployment.GetIdentityKeyPath(operator), deployment.GetTopologyPath(operator), deployment.GetDescriptorPath(operator))
		return nil
	})
}

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "genesis", Short: "Define the network from the seven public/GROUP.identity files",
		Example: "  hush operator genesis --dir ./hush", Args: cobra.NoArgs,
	}
	deployment, parameters := addDeploymentFlag(command), addParameterFlags(command.Flags())
	command.RunE = func(*cobra.Command, []string) error {
		network, err := deployment.CreateGenesis(parameters)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Network: %x\nSend %s to every operator.\n", network.ID, deployment.GetGenesisPath())
		return nil
	}
	return command
}

func newSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign GROUP",
		Short: "Check the genesis and sign GROUP/topology.toml, without contacting a node",
		Long: `Check the genesis against the seven public/GROUP.identity files, and sign GROUP/topology.toml.
The signature covers the genesis, so no node starts until every operator has accepted the same one.`,
		Example: "  hush operator sign --dir ./hush hop2", Args: cobra.ExactArgs(1),
	}
	return bindOperator(command, func(deployment provision.Deployment, operator directory.Operator, _ []string) error {
		network, err := deployment.LoadNetwork()
		if err != nil {
			return fmt.Errorf("%w\ncopy the genesis from whoever ran 'hush operator genesis'", err)
		}
		topology, err := deployment.SignTopology(network, operator, nil)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Network: %x\nParameters: %v\nSigned version %d. Send %s to the other operators.\n",
			network.ID, network.Parameters, topology.Version, deployment.GetSignedTopologyPath(operator))
		return nil
	})
}

func newBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "bundle NODE", Short: "Write one node's configuration, certificate and keys, to copy to its machine",
		Example: "  hush operator bundle --dir ./hush hop2-1 --output ./hop2-1", Args: cobra.ExactArgs(1),
	}
	var outputDirectory string
	addRequiredFlag(command, &outputDirectory, "output", "the `directory` to create")
	deployment, adminAddress := addDeploymentFlag(command), addAdminFlag(command, "the `address` of the node's metrics and status")
	dataDirectory := command.Flags().String("data-dir", provision.DefaultDataDirectory, "the node's data `directory`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		configPath, err := deployment.WriteBundle(outputDirectory, normalizeName(arguments[0]), *dataDirectory, *adminAddress)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s and the files that it names. They include private keys.\n", configPath)
		return nil
	}
	return command
}

func newPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "publish GROUP", Short: "Sign GROUP/topology.toml and give it to the running network",
		Example: "  hush operator publish --dir ./hush hop2 --admin-address 127.0.0.1:7402", Args: cobra.ExactArgs(1),
	}
	adminAddress := addAdminFlag(command, "admin `address` of one of GROUP's control replicas")
	isForced := command.Flags().Bool("force", false, "publish without a majority of the control replicas; a concurrent edit then forks the topology")
	return bindOperator(command, func(deployment provision.Deployment, operator directory.Operator, _ []string) error {
		store, err := deployment.LoadStore()
		if err != nil {
			return err
		}
		if err := daemon.PublishTopology(command.Context(), *adminAddress, deployment, store, operator, !*isForced); err != nil {
			return err
		}
		printPublished(command, store.Topology(operator))
		return nil
	})
}

func printPublished(command *cobra.Command, topology *directory.Topology) {
	fmt.Fprintf(command.OutOrStdout(), "Published version %d of the topology of %s.\n", topology.Version, directory.FormatOperator(topology.Operator))
}

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sync", Short: "Exchange signed topologies between public/ and a running node, keeping the newer",
		Example: "  hush operator sync --dir ./hush", Args: cobra.NoArgs,
	}
	deployment, adminAddress := addDeploymentFlag(command), addAdminFlag(command, "admin `address` of a control replica")
	cli.AddJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		store, err := deployment.LoadStore()
		if err != nil {
			return err
		}
		if err := daemon.SyncTopologies(command.Context(), *adminAddress, *deployment, store, true); err != nil {
			return err
		}
		type summary struct {
			Group     string `json:"group"`
			Version   uint64 `json:"version"`
			NodeCount int    `json:"node_count"`
		}
		var rows []summary
		for _, operator := range directory.Operators {
			rows = append(rows, summary{directory.FormatOperator(operator), store.Topology(operator).Version, len(store.Topology(operator).Nodes)})
		}
		return cli.PrintTable(command, rows, "GROUP\tVERSION\tNODES", func(row summary) []any { return []any{row.Group, row.Version, row.NodeCount} })
	}
	return command
}
