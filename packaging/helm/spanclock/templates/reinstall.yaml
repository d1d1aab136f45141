{{- /*
The servers of an uninstalled release stop waiting for each other once their Service is gone. A new one would select them
too, and they would wait for pods that can't be made while they hold the names. So an install first lets them end.
*/}}
{{- $left := list }}
{{- if .Release.IsInstall }}
{{- $labels := include "spanclock.labels" . | fromYaml | merge (dict "app.kubernetes.io/component" "server") }}
{{- range $pod := (lookup "v1" "Pod" .Release.Namespace "").items }}
{{- $has := $pod.metadata.labels | default dict }}
{{- if and $pod.status.podIP (deepEqual $has (mergeOverwrite (deepCopy $has) $labels)) }}
{{- /* A pod that has no owner, or a living one, is not about to end. */}}
{{- range $pod.metadata.ownerReferences }}
{{- $owner := lookup "apps/v1" "StatefulSet" $.Release.Namespace .name }}
{{- if or (not $owner) $owner.metadata.deletionTimestamp }}{{ $left = append $left $pod.status.podIP }}{{ end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- if $left }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-await
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded,hook-failed
spec:
  template:
    metadata:
      labels: {{- include "spanclock.jobLabels" . | nindent 8 }}
    spec:
      {{- include "spanclock.pod" . | nindent 6 }}
      tolerations: {{ toJson .Values.server.tolerations }}
      restartPolicy: OnFailure
      containers:
        - name: await
          {{- include "spanclock.container" . | nindent 10 }}
          resources: {{ toJson .Values.agent.resources }}
          command:
            - sh
            - -c
            - >-
              for old in {{ join " " $left }}; do
              while timeout 3 bash -c ": < /dev/tcp/$old/7342"; do sleep 1; done;
              done
{{- end }}
