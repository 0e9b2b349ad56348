package node

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

func TestTheCatalogueOfTheSideThatGivesWayLoses(t *testing.T) {
	shared, late := catalogue.Entry{ID: 1, Era: catalogue.EraOfRecovery}, catalogue.Entry{ID: 9, Era: 7 * catalogue.EraOfRecovery}
	cfg := Config{GiveWay: rollback.Word{Recovery: 1, Spaces: 1}}
	cfg.ClusterConfig.Recoveries = rollback.Recoveries{{Top: 1, ID: 1, Spaces: 1}}
	cfg.Catalogue.Entries = []catalogue.Entry{shared, late}
	cfg.giveWay()

	chosen := catalogue.Catalogue{Entries: []catalogue.Entry{shared, {ID: 3, Era: 1}}}
	if _, overruled := chosen.Merge(cfg.Catalogue.Catalogue); overruled {
		t.Error("the chosen side loses its space")
	}
	if _, overruled := cfg.Catalogue.Merge(chosen); !overruled {
		t.Error("the side that gave way keeps its space")
	}

	chosen.Entries = chosen.Entries[:1] // it has made none
	for _, pair := range [][2]catalogue.Catalogue{{chosen, cfg.Catalogue.Catalogue}, {cfg.Catalogue.Catalogue, chosen}} {
		merged, overruled := pair[0].Merge(pair[1])
		want := catalogue.Catalogue{Entries: []catalogue.Entry{shared, {ID: late.ID}}}
		if overruled || !slices.Equal(merged.Encode(), want.Encode()) {
			t.Errorf("spaces that don't clash merge into %v, overruled=%v", merged, overruled)
		}
	}
}
