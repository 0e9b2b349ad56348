{{- /* A release that joins no other has every copy, and a shard may have five. */}}
{{- $most := div (add1 .Values.servers) 2 }}
{{- if not .Values.join }}{{ $most = max 1 (min $most (sub .Values.servers 5)) }}{{ end -}}
# A pod counts as unavailable from the start of its drain until its successor is ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "theseus.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ .Values.maxUnavailable | default $most }}
  selector:
    matchLabels: {{- include "theseus.labels" . | nindent 6 }}
