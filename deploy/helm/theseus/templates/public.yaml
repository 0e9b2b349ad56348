{{- with .Values.public }}{{ if .domain }}
{{- if $.Values.insecure }}{{ fail "a cluster that is insecure can't be public" }}{{ end }}
{{- /* One load balancer for each server, as clients are advised to move to a particular one, and one more where they begin. */}}
{{- $names := list $.Release.Name }}
{{- range until (int $.Values.servers) }}{{ $names = append $names (printf "%s-%d" $.Release.Name .) }}{{ end }}
{{- range $name := $names }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-public
  labels: {{- include "theseus.labels" $ | nindent 4 }}
  annotations:
    external-dns.alpha.kubernetes.io/hostname: {{ $name }}.{{ $.Values.public.domain }}
    {{- with $.Values.public.annotations }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # servers limit handshakes by the client's address
  loadBalancerSourceRanges: {{- toYaml $.Values.public.sourceRanges | nindent 4 }}
  selector:
    {{- include "theseus.labels" $ | nindent 4 }}
    {{- if ne $name $.Release.Name }}
    statefulset.kubernetes.io/pod-name: {{ $name }}
  publishNotReadyAddresses: true # other regions join through it, and a draining server keeps its clients for a while
    {{- end }}
  ports:
    - {name: native, port: 7400}
    - {name: http, port: 7480}
{{- end }}
{{- end }}{{ end }}
