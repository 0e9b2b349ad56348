package frontend

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"
)

// Origins decides which web pages may use a server. Any page that a user opens could
// otherwise reach the server through that user's browser.
type Origins struct {
	// Allowed are patterns such as "*.example.com". A port or a scheme counts if a pattern has one.
	Allowed []string
	// OwnHosts are the server's DNS names.
	OwnHosts []string
	// TLS says that a browser has checked the Host header against the server's certificate.
	TLS bool
}

// Allow passes pages from the allowed hosts, from the server's own host and from the
// user's machine, and clients that aren't browsers.
//
// Without TLS the Host header proves nothing. In DNS rebinding an attacker points the
// name of a hostile site at the server, and that site's page then counts as being of the same
// origin. Its reads carry no Origin header, so only the foreign Host gives them away.
func (o Origins) Allow(r *http.Request) bool {
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	header := strings.ToLower(r.Header.Get("Origin"))
	if header == "" {
		return o.isOwn(host) || o.matches(&url.URL{Scheme: "http", Host: strings.ToLower(r.Host)}) || !mayBeRebound(r)
	}
	origin, err := url.Parse(header)
	if err != nil || origin.Hostname() == "" {
		return false
	}
	if origin.Hostname() == host && o.isOwn(host) { // servers that share a machine differ only in ports
		return true
	}
	return slices.Contains([]string{"localhost", "127.0.0.1", "::1"}, origin.Hostname()) || o.matches(origin)
}

// isOwn reports whether nobody else could have pointed host at this server.
func (o Origins) isOwn(host string) bool {
	if o.TLS || host == "" || host == "localhost" || strings.HasSuffix(host, ".localhost") {
		return true
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	return slices.ContainsFunc(o.OwnHosts, func(own string) bool { return strings.EqualFold(own, host) })
}

// mayBeRebound spares programs that reach an --insecure server under a load balancer's
// name. A server on loopback has no such name, so there every request is checked.
func mayBeRebound(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return local == nil || local.IP.IsLoopback() || strings.HasPrefix(r.UserAgent(), "Mozilla/")
}

func (o Origins) matches(origin *url.URL) bool {
	return slices.ContainsFunc(o.Allowed, func(pattern string) bool {
		against := origin.Host
		if strings.Contains(pattern, "://") {
			against = origin.Scheme + "://" + origin.Host
		}
		matches, _ := path.Match(strings.ToLower(pattern), against)
		return matches
	})
}

// CheckOrigin refuses a pattern that no browser's origin could match.
func CheckOrigin(pattern string) error {
	scheme, host, found := strings.Cut(strings.ToLower(pattern), "://")
	if !found {
		scheme, host = "", scheme
	}
	_, malformed := path.Match(pattern, "")
	switch {
	case malformed != nil || host == "":
		return fmt.Errorf("%q is no host or pattern of hosts", pattern)
	case strings.ContainsAny(host, "/#"):
		return fmt.Errorf("%q has a path, and browsers tell only the host", pattern)
	case scheme != "http" && strings.HasSuffix(host, ":443"), scheme != "https" && strings.HasSuffix(host, ":80"):
		return fmt.Errorf("%q has the default port, which browsers leave out", pattern)
	}
	return nil
}
