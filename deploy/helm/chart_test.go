// Package helm lints and renders the chart with Helm, and checks what it renders. It is a
// module of its own, so that Helm and Kubernetes stay out of the product's dependencies.
package helm

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/kubernetes/scheme"
)

const hostname = "external-dns.alpha.kubernetes.io/hostname"

func helm(args ...string) ([]byte, error) {
	return exec.Command("go", append([]string{"tool", "helm"}, append(args, "--set", "image=theseus")...)...).CombinedOutput()
}

type release struct {
	servers *apps.StatefulSet
	backup  *batch.CronJob
	budget  *policy.PodDisruptionBudget
	public  map[string]*core.Service // by DNS name
	others  []runtime.Object
}

// render decodes strictly into Kubernetes' own types, so a misspelt or misplaced field fails.
func render(t *testing.T, name string, values ...string) release {
	t.Helper()
	if out, err := helm(append([]string{"lint", "--strict", "theseus"}, values...)...); err != nil {
		t.Fatalf("helm lint: %v\n%s", err, out)
	}
	out, err := helm(append([]string{"template", name, "theseus"}, values...)...)
	if err != nil {
		t.Fatalf("helm template: %v\n%s", err, out)
	}
	r := release{public: map[string]*core.Service{}}
	for _, document := range bytes.Split(out, []byte("---\n"))[1:] {
		object, _, err := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer().Decode(document, nil, nil)
		if err != nil {
			t.Fatalf("%v in\n%s", err, document)
		}
		switch o := object.(type) {
		case *apps.StatefulSet:
			r.servers = o
		case *batch.CronJob:
			r.backup = o
		case *policy.PodDisruptionBudget:
			r.budget = o
		case *core.Service:
			if o.Spec.Type == core.ServiceTypeLoadBalancer {
				r.public[o.Annotations[hostname]] = o
			}
		default:
			r.others = append(r.others, o)
		}
	}
	return r
}

// env is a variable's value in a pod. Kubernetes expands a reference only to a variable that comes earlier.
func env(spec core.PodSpec, pod, name string) string {
	podName := "$(POD_NAME)"
	for _, v := range spec.Containers[0].Env {
		if v.Name == "POD_NAME" && v.ValueFrom.FieldRef.FieldPath == "metadata.name" {
			podName = pod
		} else if v.Name == name {
			return strings.ReplaceAll(v.Value, "$(POD_NAME)", podName)
		}
	}
	return ""
}

// reached lists the servers that a public name leads to.
func (r release) reached(host string) (pods []string) {
	for i := range *r.servers.Spec.Replicas {
		pod := fmt.Sprint(r.servers.Name, "-", i)
		has := labels.Merge(r.servers.Spec.Template.Labels, labels.Set{apps.StatefulSetPodNameLabel: pod})
		if s := r.public[host]; s != nil && labels.SelectorFromSet(s.Spec.Selector).Matches(has) {
			pods = append(pods, pod)
		}
	}
	return pods
}

// checkMounted requires that each of the variables names a path in a Secret.
func checkMounted(t *testing.T, spec core.PodSpec, variables ...string) {
	for _, name := range variables {
		if !slices.ContainsFunc(spec.Containers[0].VolumeMounts, func(m core.VolumeMount) bool {
			return strings.HasPrefix(env(spec, "", name), m.MountPath) &&
				slices.ContainsFunc(spec.Volumes, func(v core.Volume) bool { return v.Name == m.Name && v.Secret != nil })
		}) {
			t.Errorf("%s is in no Secret", name)
		}
	}
}

func checkPublic(t *testing.T, r release) {
	spec, pods := r.servers.Spec.Template.Spec, r.reached(r.servers.Name+".xr.example.com")
	if len(pods) != int(*r.servers.Spec.Replicas) {
		t.Errorf("the name to begin with leads to %v", pods)
	}
	for _, pod := range pods {
		if host := env(spec, pod, "THESEUS_PUBLIC_HOST"); !slices.Equal(r.reached(host), []string{pod}) {
			t.Errorf("%s tells clients to use %q, which leads to %v", pod, host, r.reached(host))
		}
	}
	for host, s := range r.public {
		if ports := s.Spec.Ports; len(ports) != 2 || ports[0].Port != 7400 || ports[1].Port != 7480 {
			t.Errorf("%s has the ports %v", host, ports)
		}
	}
	checkMounted(t, spec, "THESEUS_CREDENTIALS", "THESEUS_HTTP_CERT", "THESEUS_HTTP_KEY")
}

func TestOneCluster(t *testing.T) {
	r := render(t, "theseus", "-f", "examples/one-cluster.yaml")
	checkPublic(t, r)
	job := r.backup.Spec.JobTemplate.Spec.Template
	if labels.SelectorFromSet(r.servers.Spec.Selector.MatchLabels).Matches(labels.Set(job.Labels)) {
		t.Error("the backup's pod would be taken for a server")
	}
	if deadline := r.backup.Spec.JobTemplate.Spec.ActiveDeadlineSeconds; deadline == nil || *deadline >= 24*60*60 {
		t.Error("a backup that hangs would keep the next day's from starting")
	}
	if host, _, err := net.SplitHostPort(strings.ReplaceAll(env(r.servers.Spec.Template.Spec, "", "THESEUS_ADVERTISE"), "$(POD_IP)", "fd00::1")); host != "fd00::1" {
		t.Errorf("a pod with an IPv6 address advertises %q: %v", host, err)
	}
	checkMounted(t, job.Spec, "THESEUS_CA", "THESEUS_TOKEN_FILE")
}

func TestThreeClusters(t *testing.T) {
	var releases []release
	for _, region := range []string{"a", "b", "c"} {
		r := render(t, "theseus-"+region, "-f", "examples/three-clusters.yaml", "--set", "region="+region)
		checkPublic(t, r)
		releases = append(releases, r)
	}
	seeds := strings.Split(env(releases[0].servers.Spec.Template.Spec, "", "THESEUS_JOIN"), ",")
	for _, r := range releases {
		// No server is ready before the cluster has been founded.
		if !slices.ContainsFunc(seeds, func(seed string) bool {
			s := r.public[strings.TrimSuffix(seed, ":7400")]
			return s != nil && s.Spec.PublishNotReadyAddresses
		}) {
			t.Errorf("no seed leads to a new server of %s", r.servers.Name)
		}
	}
}

func TestNothingIsPublicUnlessAsked(t *testing.T) {
	for _, values := range []string{"region=a", "region=a,insecure=true,redis=true,persistence.enabled=false,backup.schedule=@daily,backup.url=s3://b/p"} {
		if r := render(t, "theseus", "--set", values); len(r.public) > 0 {
			t.Errorf("with %s there are public addresses", values)
		}
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	for values, complaint := range map[string]string{
		"servers=1":                         "at least 2",
		"insecure=true,public.domain=x.com": "can't be public",
		"backup.schedule=@daily":            "backup.url",
	} {
		if out, err := helm("template", "theseus", "--set", "region=a,"+values); err == nil || !bytes.Contains(out, []byte(complaint)) {
			t.Errorf("%s: %v\n%s", values, err, out)
		}
	}
}

func TestAServersZoneIsGivenOrIsItsPods(t *testing.T) {
	zoneOf := func(values ...string) core.EnvVar {
		all := render(t, "a", append(values, "--set", "region=a")...).servers.Spec.Template.Spec.Containers[0].Env
		return all[slices.IndexFunc(all, func(v core.EnvVar) bool { return v.Name == "THESEUS_ZONE" })]
	}
	if v := zoneOf("--set", "zone=1"); v.Value != "1" || v.ValueFrom != nil {
		t.Errorf("a zone that is given becomes %+v", v)
	}
	if v := zoneOf(); v.ValueFrom == nil || v.ValueFrom.FieldRef.FieldPath != "metadata.labels['"+core.LabelTopologyZone+"']" {
		t.Errorf("the default zone is %+v", v)
	}
}
