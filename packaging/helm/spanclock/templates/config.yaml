{{- $domain := include "spanclock.domain" . }}
{{- /* Without the annotation, a rollback to the first revision would found again. The chart of 0.4.0 guards that. */}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace .Release.Name }}
{{- if and $.Release.IsUpgrade (not (dig "metadata" "annotations" "spanclock/founds-once" "" .)) }}
{{- fail "this release runs a chart from before 0.4.0; upgrade to the chart of 0.4.0 first" }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
  annotations: {spanclock/founds-once: "true"}
data:
  admin.toml: |
    {{ include "spanclock.seeds" . }}
    keys = "admin.keys"
  {{- include "spanclock.utcFiles" . | nindent 2 }}
  {{- range $site := .Values.sites }}
  {{- if and (gt (len $.Values.sites) 1) (not $site.nodeSelector) }}
  {{- fail (printf "site %s needs a nodeSelector, as there are several sites" $site.name) }}
  {{- end }}
  agent.{{ $site.name }}.toml: |
    site = {{ quote $site.name }}
    {{- include "spanclock.agentToml" $ | nindent 4 }}
  {{- range until (int $site.servers) }}
  {{- $name := printf "%s-%s-%d" $.Release.Name $site.name . }}
  {{ $name }}.toml: |
    name = {{ quote $name }}
    site = {{ quote $site.name }}
    address = "{{ $name }}.{{ $domain }}"
    {{- include "spanclock.serverToml" $ | nindent 4 }}
  {{- end }}
  {{- end }}
