# What --join names. Servers aren't ready until they have found each other, so it
# lists them from the start.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "theseus.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "theseus.labels" . | nindent 4 }}
  ports:
    - {name: native, port: 7400, protocol: TCP}
    - {name: gossip, port: 7400, protocol: UDP}
---
# Where clients inside Kubernetes begin. Theseus's own then go straight to a server, at its public address if it has one.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "theseus.labels" . | nindent 4 }}
spec:
  selector: {{- include "theseus.labels" . | nindent 4 }}
  ports:
    - {name: native, port: 7400}
    - {name: http, port: 7480}
    {{- if .Values.redis }}
    - {name: redis, port: 6380}
    {{- end }}
