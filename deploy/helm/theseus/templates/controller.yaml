{{- if .Values.controller.enabled }}
{{- $name := print .Release.Name "-controller" }}
{{- $wide := print "theseus:" .Release.Namespace ":" $name }}
{{- $subject := dict "kind" "ServiceAccount" "name" $name "namespace" .Release.Namespace }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "theseus.labels" . | nindent 4 }}
spec:
  replicas: 1
  selector:
    matchLabels: &labels # not the servers', which their Services select
      app.kubernetes.io/name: theseus-controller
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
  template:
    metadata:
      labels: *labels
    spec:
      enableServiceLinks: false
      serviceAccountName: {{ $name }}
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      nodeSelector: {{- toYaml .Values.controller.nodeSelector | nindent 8 }}
      tolerations: # it may share a node with the very server that it must report
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 0}
        {{- with .Values.tolerations }}{{ toYaml . | nindent 8 }}{{ end }}
      containers:
        - name: controller
          image: {{ .Values.image | quote }}
          args: [controller, --release, {{ .Release.Name | quote }}]
          env:
            - {name: THESEUS_ADDR, value: {{ include "theseus.peers" . | quote }}} # after a power cut, no server is ready
            {{- if not .Values.insecure }}
            - {name: THESEUS_CA, value: /etc/theseus/login/ca.pem}
            - {name: THESEUS_TOKEN_FILE, value: /etc/theseus/login/token}
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      {{- if not .Values.insecure }}
          volumeMounts:
            - {name: login, mountPath: /etc/theseus/login, readOnly: true}
      volumes:
        - name: login
          secret: {secretName: {{ .Values.controller.loginSecret | quote }}, defaultMode: 288} # 0440
      {{- end }}
---
# The controller notes each server's pod, node and volume here. An upgrade keeps them.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-machines
  labels: {{- include "theseus.labels" . | nindent 4 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "theseus.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [{{ .Release.Name }}-machines], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{{ toJson $subject }}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $wide | quote }}
rules:
  - {apiGroups: [""], resources: [nodes, persistentvolumes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $wide | quote }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $wide | quote }}}
subjects: [{{ toJson $subject }}]
{{- end }}
