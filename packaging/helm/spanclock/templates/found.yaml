{{- if include "spanclock.founding" . }}
# No hook, since `helm install --wait` runs hooks only once the servers are ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "spanclock.labels" . | nindent 4 }}
spec:
  backoffLimit: 10
  template:
    spec:
      {{- include "spanclock.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: found
          {{- include "spanclock.container" . | nindent 10 }}
          command: [spanclock, found, --timeout, "30"]
          volumeMounts:
            - {name: config, mountPath: /etc/spanclock, readOnly: true}
      volumes:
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
{{- end }}
