package helm

import (
	"fmt"
	"slices"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	rbac "k8s.io/api/rbac/v1"
	"k8s.io/apimachinery/pkg/labels"
)

func TestTheControllerHasOnlyTheRightsThatItUses(t *testing.T) {
	r := render(t, "theseus", "--namespace", "games", "--set", "region=a,controller.enabled=true")
	var pod core.PodTemplateSpec
	var rights, configMaps []string
	roles := map[string][]rbac.PolicyRule{} // a role comes before its binding
	grant := func(scope string, role rbac.RoleRef, subjects []rbac.Subject) {
		if want := (rbac.Subject{Kind: "ServiceAccount", Name: "theseus-controller", Namespace: "games"}); !slices.Equal(subjects, []rbac.Subject{want}) {
			t.Errorf("%v is for %v", role, subjects)
		}
		for _, rule := range roles[role.Kind+scope+role.Name] {
			rights = append(rights, fmt.Sprint(role.Kind, " ", scope, rule.APIGroups, rule.Resources, rule.ResourceNames, rule.Verbs))
		}
	}
	for _, object := range r.others {
		switch o := object.(type) {
		case *apps.Deployment:
			pod = o.Spec.Template
		case *core.ConfigMap:
			configMaps = append(configMaps, o.Name)
		case *rbac.Role:
			roles["Role"+o.Namespace+o.Name] = o.Rules
		case *rbac.ClusterRole:
			roles["ClusterRole"+o.Name] = o.Rules
		case *rbac.RoleBinding:
			grant(o.Namespace, o.RoleRef, o.Subjects)
		case *rbac.ClusterRoleBinding:
			grant("", o.RoleRef, o.Subjects)
		}
	}
	if slices.Sort(rights); !slices.Equal(rights, []string{
		"ClusterRole [] [nodes persistentvolumes] [] [get]",
		"Role [] [configmaps] [theseus-machines] [get patch]",
		"Role [] [persistentvolumeclaims] [] [get]",
		"Role [] [pods] [] [get list watch]",
	}) || !slices.Contains(configMaps, "theseus-machines") || pod.Spec.ServiceAccountName != "theseus-controller" {
		t.Errorf("%s has the rights %q, beside %v", pod.Spec.ServiceAccountName, rights, configMaps)
	}
	if labels.SelectorFromSet(r.servers.Spec.Selector.MatchLabels).Matches(labels.Set(pod.Labels)) {
		t.Error("the controller's pod would be taken for a server")
	}
	checkMounted(t, pod.Spec, "THESEUS_CA", "THESEUS_TOKEN_FILE")
	render(t, "theseus", "--set", "region=a,controller.enabled=true,insecure=true,tolerations[0].operator=Exists")
}
