{{- /* The agents must go on writing where applications read. The claims' volumes say where that is, or else the agents do. */}}
{{- $folders := list }}
{{- range .Values.readerNamespaces }}
{{- with lookup "v1" "PersistentVolume" "" (printf "%s.%s.%s" $.Release.Name $.Release.Namespace .) }}
{{- $folders = append $folders .spec.hostPath.path }}
{{- end }}
{{- end }}
{{- range $folders | empty | ternary .Values.sites list }}
{{- with lookup "apps/v1" "DaemonSet" $.Release.Namespace (printf "%s-agent-%s" $.Release.Name .name) }}
{{- range .spec.template.spec.volumes }}
{{- if eq .name "page" }}{{ $folders = append $folders .hostPath.path }}{{ end }}
{{- end }}
{{- end }}
{{- end }}
{{- with without $folders .Values.agent.pageFolder }}
{{- fail (printf "agent.pageFolder must stay %s, where applications read the page. To move it, stop them, uninstall the chart, and delete the claims named %s-page and their volumes" (first .) $.Release.Name) }}
{{- end }}
# Pod Security refuses a hostPath in an application's pod, but admits a claim. On each node, this one
# is that node's own folder. Both outlive the release, as applications do: a claim that is being deleted
# admits no new pod, and can't be made again while an old one runs.
{{- range $namespace := .Values.readerNamespaces }}
{{- $volume := printf "%s.%s.%s" $.Release.Name $.Release.Namespace $namespace }}
---
apiVersion: v1
kind: PersistentVolume
metadata:
  name: {{ $volume }}
  labels: {{- include "spanclock.labels" $ | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadOnlyMany]
  capacity: {storage: 1Mi}
  storageClassName: ""
  persistentVolumeReclaimPolicy: Retain
  claimRef: {namespace: {{ quote $namespace }}, name: {{ $.Release.Name }}-page}
  hostPath: {path: {{ quote $.Values.agent.pageFolder }}, type: DirectoryOrCreate}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $.Release.Name }}-page
  namespace: {{ quote $namespace }}
  labels: {{- include "spanclock.labels" $ | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadOnlyMany]
  resources: {requests: {storage: 1Mi}}
  storageClassName: ""
  volumeName: {{ $volume }}
{{- end }}
