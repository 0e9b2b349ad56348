package update

import (
	"hash/crc32"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// An Update is a read-modify-write.
type Update struct {
	// ID names the update in all its attempts, and its Time is when it was first
	// made. An update with the zero ID isn't recorded, so it must be idempotent.
	ID register.Tag
	// After, if set, is the ID of an update that must have been applied first (after.go).
	// IfVersion then requires the version that that one made.
	After register.Tag

	Action    Action
	Condition Condition
	Version   register.Tag   // for IfVersion
	Value     register.Value // for Put
	Delta     int64          // for Add

	// Bounds are for an Add.
	Bounds Bounds

	// An Add that stands for several has the bounds of their partial sums, and overflows if either would.
	Lowest, Highest int64

	// TTL, if positive, makes the result expire after that long. Otherwise Add and
	// a Put with KeepExpiry leave the expiry as it was, and the rest remove it.
	TTL        time.Duration
	KeepExpiry bool
	ExpiresBy  uint64 // if set, the TTL is shortened so that it ends by then

	// Object is set by Member.Update in a sequenced place, whose messages go under the place's name.
	Object string
	// From and Until are the tag range of a plain write in a sequenced place. Its revision is
	// after From, and it isn't applied over a version whose revision is Until or later.
	From, Until uint64
	// Meets is the bytes of stored values for which its coordinator has room, or zero for any (meets.go).
	Meets int
	// Config is the shard's configuration as its relay knew it when the update came, or zero. Retry says
	// that its client may have sent it before. They show whether it may be from before a recovery (recovered.go).
	Config uint64
	Retry  bool

	// Undated says that this server's time is unconfirmed, so the update must leave alone an object that has an expiry. It isn't sent.
	Undated bool
	// Unstamped says that no peer has brought it to this server, so no stamp has checked the clock since it began (dating.go). It isn't sent.
	Unstamped bool
}

// Bounds, if Set, fail an Add's condition unless its total is from Min to Max.
type Bounds struct {
	Set      bool
	Min, Max int64
}

// Action is what an Update does. The numbers are part of the wire format.
type Action uint8

const (
	Put Action = iota + 1
	Delete
	Add       // to a decimal 64-bit integer; an absent object counts as 0
	SetExpiry // keeps the value; fails its condition if the object is absent

	// retire is not a client's. It deletes the consensus state of an object whose
	// last update is too old to be sent again.
	retire
	// redate is not a client's either. It moves the tombstone Version up to the time ExpiresBy (redate.go).
	redate

	// The rest are for sequenced places.

	Transact // applies the steps in Value (transaction.go)
	Check    // a step that has only a condition
	PutNext  // a step that puts under a numbered name
	// advance is not a client's. It changes nothing, and has later revisions come after Version.Time.
	advance

	// BoundedAdd is how an Add with Bounds is sent, so that an older server refuses it. No Update has this action.
	BoundedAdd

	// Steps on a log (log.go). Their name is that of its head.

	Append
	Trim // through the number Delta
	DeleteLog
	Retain     // gives the log the Retention in Keep and TTL
	RestoreLog // Value is a backup's record: the entry with the number Delta, or the head if that is zero
)

// Deletes reports whether the action only makes room.
func (a Action) Deletes() bool { return a == Delete || a == Trim || a == DeleteLog }

// SentAction is u's action on the wire.
func (u *Update) SentAction() Action {
	if u.Bounds.Set {
		return BoundedAdd
	}
	return u.Action
}

// TakeAction undoes SentAction. The bounds count only for a BoundedAdd.
func (u *Update) TakeAction(sent Action, least, most int64) {
	if u.Action = sent; sent == BoundedAdd {
		u.Action, u.Bounds = Add, Bounds{true, least, most}
	}
}

// Condition is what an Update requires. The numbers are part of the wire format.
type Condition uint8

const (
	Always Condition = iota
	IfVersion
	IfAbsent
	IfPresent
	// IfExpiresAt is not a client's. It holds if the object expires at Version.Time.
	IfExpiresAt
	// IfUnreadable is an operator's. It holds if the object is at Version, and no member can supply that value.
	IfUnreadable
	// IfStillAbsent is for a Check. It holds if the object is absent, and is known not to have been written after the revision Version.Time.
	IfStillAbsent
)

// Verdict is what became of an Update whose Status is OK. Unless the update was
// Applied, nothing changed, and the Result has the version that stood in its way.
// The numbers are part of the wire and disk formats.
type Verdict uint8

const (
	Applied Verdict = iota
	ConditionFailed
	NotANumber
	Overflow
	TooLarge     // a transaction would store too much, or a snapshot of names return too much
	HalfRestored // the place is closed (closed.go)

	// These come with a Status other than OK, and are never recorded.

	Outgrown  // see Update.Meets
	OverShare // its subject has too many requests waiting at the coordinator
	HeldBack  // only a server is told this, when it saves a copy's values (node/rescue.go)
	OverQuota // see node.Quota
)

// An update may also end with one of these statuses.
const (
	// OutOfWindow says that this attempt did nothing, because of its ID's Time. The Result's tag has a time that would do.
	OutOfWindow = register.Expired + 1
	// Void says that no attempt with this ID is ever applied. The update's maker may go on with a new one.
	Void = register.Void
)

// Result ends an update. If it was applied, Version has the new tag, and after an Add the value too.
type Result struct {
	register.Result
	Verdict Verdict
}

func ended(status register.Status) Result { return Result{Result: register.Result{Status: status}} }

// Valid reports whether a client may ask for u.
func (u *Update) Valid() bool {
	if u.Action == Transact || u.Action == advance {
		return true
	}
	return u.Action >= Put && u.Action <= SetExpiry && (u.Condition <= IfExpiresAt || u.Condition == IfUnreadable && u.Action == Put) && u.TTL >= 0
}

// Clone returns a copy that has its own value.
func (u Update) Clone() *Update {
	u.Value = u.Value.Clone()
	return &u
}

// apply returns the successor of base at time now, or else base and the reason.
// The successor's RMW is above leastRMW.
func (u *Update) apply(base register.Version, now, leastRMW uint64) (next register.Version, total int64, verdict Verdict) {
	if !u.holdsFor(base) {
		return base, 0, ConditionFailed
	}
	next = base
	next.Tag.RMW = max(base.Tag.RMW, leastRMW) + 1
	switch u.Action {
	case Put:
		next.Value = register.Value{Data: u.Value.Data, Sum: u.Value.Sum}
	case Delete:
		return tombstone(next.Tag), 0, Applied
	case Add:
		for _, delta := range [...]int64{u.Lowest, u.Highest, u.Delta} {
			if total, verdict = sum(base.Value, delta); verdict != Applied {
				return base, 0, verdict
			}
		}
		if b := u.Bounds; b.Set && (total < b.Min && plant.Bug != "an add passes its least total" || total > b.Max) {
			return base, 0, ConditionFailed
		}
		next.Value = counter(total)
	}
	switch {
	case u.TTL > 0:
		next.Value.Expires = now + micros(u.TTL)
		next.Value.Expires = register.Sooner(next.Value.Expires, u.ExpiresBy, now)
	case u.Action == Add || u.KeepExpiry:
		next.Value.Expires = base.Value.Expires
	default:
		next.Value.Expires = 0
	}
	return next, total, Applied
}

func (u *Update) holdsFor(v register.Version) bool {
	if v.Value.Deleted {
		// A tombstone's version matches nothing, since the tombstone may be collected at any time.
		return u.Action != SetExpiry && (u.Condition == Always || u.Condition == IfAbsent)
	}
	switch u.Condition {
	case IfVersion:
		return u.Version == v.Tag
	case IfUnreadable:
		return u.Version == v.Tag && v.Value.Damaged
	case IfExpiresAt:
		return u.Version.Time == v.Value.Expires
	}
	return u.Condition != IfAbsent
}

// sum follows Redis: a number has no sign but a minus, no spaces and no leading zeros.
func sum(v register.Value, delta int64) (total int64, verdict Verdict) {
	if v.Deleted {
		return delta, Applied
	}
	if len(v.Data) > len("-9223372036854775808") {
		return 0, NotANumber
	}
	old, err := strconv.ParseInt(string(v.Data), 10, 64)
	if err != nil || strconv.FormatInt(old, 10) != string(v.Data) {
		return 0, NotANumber
	}
	if total = old + delta; total > old != (delta > 0) {
		return 0, Overflow
	}
	return total, Applied
}

func counter(total int64) register.Value { return valueOf(strconv.AppendInt(nil, total, 10)) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func valueOf(data []byte) register.Value {
	return register.Value{Data: data, Sum: crc32.Checksum(data, castagnoli)}
}
