package sim

import (
	"reflect"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// is reports whether a packet carries an M.
func is[M any](k *packet) bool {
	_, ok := k.Body.(M)
	return ok
}

// kindNumbers let a seed pick the kinds of message that it loses (network.go). A kind that is left out counts as zero.
var kindNumbers = map[string]uint64{
	"notice": 1, "prepare": 2, "promise": 3, "accept": 4, "accepted": 5, "outbid": 6, "list": 7, "listing": 8, "fetch": 9, "values": 10,
	"filled": 11, "check": 12, "installed": 13, "hold": 14, "holding": 15, "forget": 16, "decline": 17, "warming": 18, "invite": 19, "unable": 20,
	"log": 21, "unreadable": 30, "repairs": 31, "poll": 32, "poll answer": 33, "merge": 40, "merging": 41, "merged": 42, "read page": 43, "page": 44,
	"only late": 46, "refresh": 47, "refreshed": 48,
	"sweep": 50, "objections": 51, "swept": 52, "recall": 60, "recalled": 61, "excuse": 62,
}

// fieldsOf calls f with each field of m that is a T.
func fieldsOf[T any](m reconfig.Message, f func(*T)) {
	for _, field := range reflect.ValueOf(m).Elem().Fields() {
		if p, ok := field.Addr().Interface().(*T); ok {
			f(p)
		}
	}
}

// withObjects returns a copy of m that carries other values.
func withObjects(m reconfig.Message, objects []reconfig.Object) reconfig.Message {
	clone := reflect.New(reflect.TypeOf(m).Elem())
	clone.Elem().Set(reflect.ValueOf(m).Elem())
	m = clone.Interface().(reconfig.Message)
	fieldsOf(m, func(field *[]reconfig.Object) { *field = objects })
	return m
}
