{{- $domain := include "spanclock.domain" . }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spanclock.labels" . | nindent 4 }}
data:
  admin.toml: |
    seeds = [{{ quote $domain }}]
    keys = "admin.keys"
  {{- with .Values.server.chronySources }}
  chrony.conf: |
    {{- range . }}
    {{ . }}
    {{- end }}
    cmdport 7323
    bindcmdaddress /
  {{- end }}
  {{- range $site := .Values.sites }}
  {{- if and (gt (len $.Values.sites) 1) (not $site.nodeSelector) }}
  {{- fail (printf "site %s needs a nodeSelector, as there are several sites" $site.name) }}
  {{- end }}
  agent.{{ $site.name }}.toml: |
    site = {{ quote $site.name }}
    seeds = [{{ quote $domain }}]
    keys = "host.keys"
  {{- range until (int $site.servers) }}
  {{- $name := printf "%s-%s-%d" $.Release.Name $site.name . }}
  {{ $name }}.toml: |
    name = {{ quote $name }}
    site = {{ quote $site.name }}
    address = "{{ $name }}.{{ $domain }}"
    seeds = [{{ quote $domain }}]
    keys = "server.keys"
    http = {{ quote $.Values.server.http }}
    {{- if $.Values.server.chronySources }}
    chronyd = "127.0.0.1:7323"
    {{- end }}
  {{- end }}
  {{- end }}
