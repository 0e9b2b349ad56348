package wire

import (
	"reflect"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func TestAnOlderReleaseSeesNoFenceInAPageWithAnUnreadValue(t *testing.T) {
	page := &reconfig.Message{Kind: reconfig.Page, Entries: []register.Entry{{Name: "n", Tag: tag}}, Horizon: register.Horizon{Fence: 2}}
	want := node.Envelope{Epoch: 9, Body: page}
	if fence := encodeReconfig(want, page).(*peerpb.Chain).Fence; fence != 0 {
		t.Errorf("it sees %d", fence)
	}
	if got, err := new(Codec).Decode(encode(want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("sent %+v, got %+v, %v", want.Body, got.Body, err)
	}
}
