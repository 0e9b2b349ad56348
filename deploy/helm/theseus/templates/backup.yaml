{{- with .Values.backup }}{{ if .schedule }}
{{- if not (regexMatch "^s3://[^/]+" .url) }}{{ fail "backup.url must be s3://BUCKET/PATH" }}{{ end -}}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
  labels: {{- include "theseus.labels" $ | nindent 4 }}
spec:
  schedule: {{ .schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      activeDeadlineSeconds: {{ .deadlineSeconds | default 21600 | int }}
      template: # without the servers' labels, which their Services select
        spec:
          restartPolicy: Never
          enableServiceLinks: false
          serviceAccountName: {{ .serviceAccount | quote }}
          securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
          containers:
            - name: backup
              image: {{ $.Values.image | quote }}
              # Each attempt has a path of its own, as one that was cut short is never continued.
              command: [sh, -c, 'exec theseus backup "$BACKUP_URL/$(date -u +%Y-%m-%dT%H%M%SZ)"']
              env:
                - {name: BACKUP_URL, value: {{ trimSuffix "/" .url | quote }}}
                - {name: THESEUS_ADDR, value: "{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7400"}
                {{- if not $.Values.insecure }}
                - {name: THESEUS_CA, value: /etc/theseus/login/ca.pem}
                - {name: THESEUS_TOKEN_FILE, value: /etc/theseus/login/token}
                {{- end }}
              envFrom:
                - secretRef: {name: {{ .storageSecret | quote }}}
              securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          {{- if not $.Values.insecure }}
              volumeMounts:
                - {name: login, mountPath: /etc/theseus/login, readOnly: true}
          volumes:
            - name: login
              secret: {secretName: {{ .loginSecret | quote }}, defaultMode: 288} # 0440
          {{- end }}
{{- end }}{{ end }}
