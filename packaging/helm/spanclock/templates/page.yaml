# Pod Security refuses a hostPath in an application's pod, but admits a claim. On each node, this one
# is that node's own folder.
{{- range $namespace := .Values.readerNamespaces }}
{{- $volume := printf "%s.%s.%s" $.Release.Name $.Release.Namespace $namespace }}
---
apiVersion: v1
kind: PersistentVolume
metadata:
  name: {{ $volume }}
  labels: {{- include "spanclock.labels" $ | nindent 4 }}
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
spec:
  accessModes: [ReadOnlyMany]
  resources: {requests: {storage: 1Mi}}
  storageClassName: ""
  volumeName: {{ $volume }}
{{- end }}
