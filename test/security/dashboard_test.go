package security

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestTheDashboardCountsWhatLimitsRefuse(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	player := s.token(auth.Grant{Read: under(""), Limits: auth.Limits{RequestsPerSecond: 1}})
	look := httpRequest{"GET", "/v1/overview", "", s.token(auth.Grant{Subject: "operator", Admin: true}), http.Header{}}
	eventually(t, "the overview has the refusals", func() bool {
		s.call("GET", "/v1/objects/x", player)
		var page dashboard.Overview
		check(t, json.Unmarshal([]byte(s.wantAnswer(s.Server, look, http.StatusOK).body), &page))
		own := page.Traffic[page.Self]
		return own.Limited > 0 && own.Failures >= own.Limited
	})
}
