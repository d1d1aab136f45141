{{- define "spanclock.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "spanclock.labels" -}}
app.kubernetes.io/name: spanclock
app.kubernetes.io/instance: {{ .Release.Name | quote }}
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
