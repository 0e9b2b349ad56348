package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/textfile"
)

const (
	lookupTimeout = 3 * time.Second
	maxListBytes  = 1 << 20
	defaultPort   = "7400"
)

// hostName needs a letter, so that a port alone isn't taken for a host.
var hostName = regexp.MustCompile(`^[\w.-]*[a-zA-Z][\w.-]*$`)

// stableName is a target as given to Dial.
type stableName string

func parseName(target string) (stableName, error) {
	if target = strings.TrimSpace(target); strings.HasPrefix(target, "file:") {
		return stableName(target), nil
	}
	if strings.Contains(target, "://") {
		return parseURL(target)
	}
	target = withDefaultPort(target)
	if _, err := splitAddresses(target); err != nil {
		return "", fmt.Errorf("%w: %v; give HOST:PORT,..., file:PATH or a URL", ErrInvalid, err)
	}
	return stableName(target), nil
}

// parseURL takes a URL without a path for a server's HTTP port, which lists the cluster's members.
func parseURL(target string) (stableName, error) {
	u, err := url.Parse(target)
	if err != nil || u.Host == "" || !stableName(target).isURL() {
		return "", fmt.Errorf("%w: %.60q is not an http:// or https:// URL; give HOST:PORT,..., file:PATH or a URL", ErrInvalid, target)
	}
	if u.Path == "" || u.Path == "/" {
		u.Path = "/v1/members"
	}
	return stableName(u.String()), nil
}

// withDefaultPort completes each host of a comma-separated list that has no port.
func withDefaultPort(list string) string {
	addresses := strings.Split(list, ",")
	for i, address := range addresses {
		addresses[i] = strings.TrimSuffix(strings.TrimSpace(address), "/")
		host := strings.Trim(addresses[i], "[]")
		if hostName.MatchString(host) || net.ParseIP(host) != nil {
			addresses[i] = net.JoinHostPort(host, defaultPort)
		}
	}
	return strings.Join(addresses, ",")
}

func (n stableName) isURL() bool {
	return strings.HasPrefix(string(n), "http://") || strings.HasPrefix(string(n), "https://")
}

// Lookup returns the addresses that the target given to Dial stands for now.
func (c *Client) Lookup(ctx context.Context) ([]string, error) {
	return c.name.resolve(ctx, c.opts.credentials)
}

// resolve returns the addresses that the name stands for now.
func (n stableName) resolve(ctx context.Context, cr credentials) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	list, err := n.read(ctx, cr)
	if err != nil {
		return nil, err
	}
	listed, err := splitAddresses(list)
	var addresses []string
	for _, address := range listed {
		host, port, _ := net.SplitHostPort(address)
		// A name that stands for one machine, or that only a custom dialer
		// understands, is left for the dialer.
		ips, _ := net.DefaultResolver.LookupHost(ctx, host)
		if len(ips) < 2 || host == "localhost" {
			addresses = append(addresses, address)
			continue
		}
		for _, ip := range ips {
			addresses = append(addresses, net.JoinHostPort(ip, port))
		}
	}
	return addresses, err
}

func (n stableName) read(ctx context.Context, cr credentials) (string, error) {
	if path, ok := strings.CutPrefix(string(n), "file:"); ok {
		list, err := textfile.Read(path)
		return string(list), err
	}
	if n.isURL() {
		return fetchList(ctx, string(n), cr)
	}
	return string(n), nil
}

func fetchList(ctx context.Context, address string, cr credentials) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return "", err
	}
	req.Close = true // lookups are rare
	res, err := cr.send(req)
	if err != nil {
		return "", fmt.Errorf("%w; a URL is for a server's --http port, and HOST:PORT for its --listen port", err)
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", address, res.Status)
	}
	body, err := io.ReadAll(textfile.NewReader(io.LimitReader(res.Body, maxListBytes)))
	var members struct{ Servers []Member }
	if err != nil || json.Unmarshal(body, &members) != nil {
		return string(body), err
	}
	var list strings.Builder
	for _, m := range members.Servers {
		list.WriteString(m.Address + "\n")
	}
	return list.String(), nil
}

// splitAddresses returns the well-formed addresses of a list, in which # starts
// a comment, and an error if there were others or none.
func splitAddresses(list string) (addresses []string, err error) {
	for line := range strings.Lines(list) {
		line, _, _ = strings.Cut(line, "#")
		for _, address := range strings.Fields(strings.ReplaceAll(line, ",", " ")) {
			if _, port, bad := net.SplitHostPort(address); bad != nil || port == "" {
				err = fmt.Errorf("%.60q is not HOST:PORT", address)
				continue
			}
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 && err == nil {
		err = fmt.Errorf("no address is listed")
	}
	return addresses, err
}
