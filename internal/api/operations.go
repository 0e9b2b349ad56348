package api

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/api/operation"
)

var operations = [...]*operation.Operation{
	Get: operation.Get, Put: operation.Put, Delete: operation.Delete, Add: operation.Update, Expire: operation.Update,
	Commit: operation.Commit, Snapshot: operation.Snapshot, ReadPage: operation.ReadPage, Replay: operation.Replay,
	ReadLog: operation.ReadLog,
}

// Operation is the request's row of the table, or nil if no request may have its Op.
func (r Request) Operation() *operation.Operation {
	switch {
	case int(r.Op) >= len(operations):
		return nil
	case (r.Op == Put || r.Op == Delete) && r.fields()&operation.Change != 0:
		return operation.Update
	}
	return operations[r.Op]
}

// fields is those that the request has.
func (r Request) fields() operation.Fields {
	has := func(field operation.Fields, set bool) operation.Fields {
		if set {
			return field
		}
		return 0
	}
	return operation.Name | has(operation.Value, len(r.Value) > 0) | has(operation.Known, len(r.Known) > 0) |
		has(operation.Steps, len(r.Steps) > 0) | has(operation.Range, r.Range != nil) | has(operation.Log, r.Log != nil) | has(operation.Retry, r.Retry != Retry{}) |
		has(operation.Change, r.Conditional() || len(r.Match) > 0 || r.Delta != 0 || r.TTL != 0 || r.KeepTTL || r.AsUpdate)
}

// ValidateFields refuses a request that has any which its operation doesn't use. To ignore one could turn a conditional write into a plain one.
func ValidateFields(op *operation.Operation, has operation.Fields) error {
	if has&^op.Fields != 0 {
		return fmt.Errorf("%w: the request has a field that %s doesn't take", ErrInvalid, op.Name)
	}
	return nil
}
