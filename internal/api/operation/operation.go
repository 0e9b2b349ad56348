// Package operation has the one table of all that a caller may ask of a server, through any frontend.
// What isn't in the table is refused.
package operation

// An Operation is a row of the table.
type Operation struct {
	Name   string
	Fields Fields // that a request may carry, beside its id and its time limit
	Right  Right  // on its name or prefix. Each step needs its own too
	Cost   int    // in requests, beside one for each step
	Pool   Pool   // in which it holds a slot until it ends
}

// Fields is a set of a request's arguments.
type Fields uint16

const (
	Name     Fields = 1 << iota // or a prefix, or an admin call's verb
	Value                       // with its checksum
	Known                       // the version that the caller holds
	Held                        // likewise, for a place
	Cursor                      // of a listing
	Limit                       // on a listing's page, or on a watch's rate
	Change                      // an update's action, condition and time to live
	Steps                       // of a transaction
	Range                       // in a place
	Retry                       // an attempt's id and tag range
	Greeting                    // the token, and what the client can do
	Log                         // where the reading of a log starts
)

// Right is something that a token can allow. The zero value is the highest.
type Right int

// The rights. Admin includes all the others, and Write doesn't include Read. Own, Add and Append
// each allow a part of what a row asks Write for.
const (
	Admin      Right = iota
	Monitor          // status and metrics
	Read             // get, watch and list, under prefixes
	Write            // put and delete, under prefixes
	Own              // lock an object, and swap it while the lock is the subject's, under prefixes
	Add              // add to a counter, under prefixes
	Append           // append to a log, under prefixes
	SomeChange       // any of those four, for a check that comes before the request is whole
	Holder           // comes with any valid token
	Anyone           // needs no token
)

// Pool is a kind of call that holds far more than its request's bytes, so that only a few may be under way.
type Pool uint8

const (
	NoPool    Pool = iota // only the limits on requests and memory apply
	Replays               // of a place's transactions
	Listings              // pages of names
	Surveys               // questions to the whole cluster that need no administrator
	Operators             // administrators' calls, which nobody else can crowd out
	Pools                 // how many there are
)

// The operations. Those that cost nothing are answered at once from memory, or have a limit of their own.
var (
	Hello   = &Operation{"a hello", Greeting, Anyone, 0, NoPool}
	Auth    = &Operation{"a renewal of the token", Greeting, Holder, 0, NoPool}
	Ping    = &Operation{"a ping", 0, Holder, 0, NoPool}
	Ack     = &Operation{"an acknowledgement", 0, Holder, 0, NoPool}
	Unwatch = &Operation{"an unwatch", Name, Holder, 0, NoPool} // it may repeat its watch's name. A refusal would leave that running

	Get    = &Operation{"a get", Name | Known, Read, 1, NoPool}
	Put    = &Operation{"a put", Name | Value | Retry, Write, 1, NoPool}
	Delete = &Operation{"a delete", Name | Retry, Write, 1, NoPool}
	Update = &Operation{"an update", Name | Value | Change | Retry, Write, 1, NoPool}

	Commit   = &Operation{"a commit", Name | Steps | Retry, Holder, 0, NoPool}
	Snapshot = &Operation{"a snapshot", Name | Steps, Read, 0, NoPool}
	ReadPage = &Operation{"a page of a place", Name | Range, Read, 20, NoPool}
	Replay   = &Operation{"a replay", Name | Range, Read, 1, Replays}

	ReadLog = &Operation{"a page of a log", Name | Log | Limit, Read, 20, NoPool}
	Follow  = &Operation{"a follower of a log", Name | Log, Read, 1, NoPool}

	// A listing is of objects or of logs.
	List       = &Operation{"a listing", Name | Cursor | Limit, Read, 20, Listings}
	Watch      = &Operation{"a watch", Name | Known | Limit, Read, 1, NoPool}
	WatchPlace = &Operation{"a watch of a place", Name | Held | Limit, Read, 1, NoPool}

	// Every admin call is a Command, but for the three that ask.
	Command     = &Operation{"an admin call", Name | Value, Admin, 1, Operators}
	Status      = &Operation{"a call for the status", Name | Value, Monitor, 20, Surveys}
	Spaces      = &Operation{"a call for the spaces", Name | Value, Holder, 20, Surveys}
	Revocations = &Operation{"a call for the revocations", Name | Value, Read, 200, Surveys} // of the empty prefix
)
