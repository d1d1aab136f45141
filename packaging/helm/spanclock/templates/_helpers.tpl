{{- define "spanclock.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "spanclock.labels" -}}
app.kubernetes.io/name: spanclock
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* For network policies. */}}
{{- define "spanclock.jobLabels" -}}
{{ include "spanclock.labels" . }}
app.kubernetes.io/component: job
{{- end }}

{{/* An upgrade never founds, even if it reuses the values. */}}
{{- define "spanclock.founding" -}}
{{ if and .Values.found .Release.IsInstall }}yes{{ end }}
{{- end }}

{{- define "spanclock.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7340
  runAsGroup: 7340
  fsGroup: 7340
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "spanclock.image" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{- define "spanclock.container" -}}
{{ include "spanclock.image" . }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The files that programs read as they start. Pods carry checksums of these, so that a change replaces them. */}}
{{- define "spanclock.seeds" -}}
seeds = [{{ include "spanclock.domain" . | quote }}]
{{- end }}

{{- define "spanclock.agentToml" -}}
{{ include "spanclock.seeds" . }}
keys = "host.keys"
{{- end }}

{{- define "spanclock.serverToml" -}}
{{ include "spanclock.seeds" . }}
keys = "server.keys"
http = {{ quote .Values.server.http }}
{{- if .Values.server.chronySources }}
chronyd = "127.0.0.1:7323"
{{- end }}
{{- with .Values.server.leapList }}
leap_list = {{ eq . "none" | ternary "none" "leap-seconds.list" | quote }}
{{- end }}
{{- end }}

{{- define "spanclock.utcFiles" -}}
{{- with .Values.server.chronySources }}
chrony.conf: {{ printf "%s\ncmdport 7323\nbindcmdaddress /\n" (join "\n" .) | toJson }}
{{- end }}
{{- with .Values.server.leapList }}
leap-seconds.list: {{ toJson . }}
{{- end }}
{{- end }}
