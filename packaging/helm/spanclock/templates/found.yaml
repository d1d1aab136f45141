{{- /* A tool that only renders the chart sees no cluster. It has no rollback, and would apply every hook. */}}
{{- $hasHistory := lookup "v1" "ConfigMap" .Release.Namespace "" }}
{{- if include "spanclock.founding" . }}
# Your word. A rollback replays the first revision's manifest, but not this hook, and nothing founds without it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations: {helm.sh/hook: pre-install}
data:
  found: This cluster has never run.
---
# No hook, since `helm install --wait` runs hooks only once the servers are ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  backoffLimit: 10
  template:
    metadata:
      labels: {{- include "spanclock.jobLabels" . | nindent 8 }}
    spec:
      {{- include "spanclock.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: found
          {{- include "spanclock.container" . | nindent 10 }}
          resources: {{ toJson .Values.agent.resources }}
          # `found` needs a folder in which it can note that it has run.
          command:
            - sh
            - -ec
            - >-
              test -e /etc/spanclock/found || exit 0;
              install -m 600 /etc/spanclock/admin.toml /etc/spanclock/admin.keys /tmp;
              exec spanclock found --config /tmp/admin.toml --timeout 30
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: scratch
          emptyDir: {medium: Memory}
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap:
                  name: {{ .Release.Name }}
                  items: [{key: admin.toml, path: admin.toml}]
              - secret:
                  name: {{ .Release.Name }}-servers
                  items: [{key: admin.keys, path: admin.keys}]
              - configMap: {name: {{ .Release.Name }}-found, optional: true}
{{- if $hasHistory }}
---
# Removes the Job that a rollback has made again, which would seem to have founded. It runs no pod.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  annotations:
    helm.sh/hook: post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  completions: 0
  template:
    spec:
      {{- include "spanclock.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: none
          {{- include "spanclock.container" . | nindent 10 }}
{{- end }}
{{- end }}
{{- if $hasHistory }}
---
# Takes the word back, by replacing it and then being deleted.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-found
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback,post-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
{{- end }}
