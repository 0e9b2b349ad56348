package node

// Status is the face of a node that only reports. None of its methods is an event.
// Like the node, it is not safe for concurrent use.
type Status Node

// Operator is the face of a node that takes an operator's commands: founding, spaces, drains and recoveries.
// They run one at a time, among the node's events.
type Operator Node

// Status returns the same node, for reading.
func (n *Node) Status() *Status { return (*Status)(n) }

// Operator returns the same node, for an operator's commands.
func (n *Node) Operator() *Operator { return (*Operator)(n) }

func (n *Operator) node() *Node { return (*Node)(n) }

func (n *Operator) status() *Status { return (*Status)(n) }
