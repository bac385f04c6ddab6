package fault

import "hushmarket.example/hush/internal/localcluster"

// action changes one node. It is called concurrently for all nodes of a fault.
type action func(cluster *localcluster.Cluster, nodeName string) error

// kinds holds the values of fault.kind.
var kinds = map[string]struct{ inject, undo action }{
	"kill":    {(*localcluster.Cluster).KillNode, (*localcluster.Cluster).StartNode},
	"pause":   {(*localcluster.Cluster).PauseNode, (*localcluster.Cluster).ResumeNode},
	"restart": {(*localcluster.Cluster).StopNode, (*localcluster.Cluster).StartNode},
}
